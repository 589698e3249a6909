# The syncs of a commit

A commit syncs four files in three steps: the log together with the copy of its last sector, then one copy of the outbox, and then the other. A keyed write first syncs two more. We looked for an order with fewer steps and the same safety, and **kept the order**.

## Why each step is there

- The log comes before the outbox. Otherwise a power cut could leave the shown map above the log, and a train in a tunnel would refuse reads.
- The outbox's copies go in turn, because a power cut can destroy the sector that is being written, with the acknowledged frames in it.
- A key's record comes before the log, or a retry after a crash would be saved twice.

## What other orders cost

A C program overwrote 100 bytes in each file and called `fdatasync`, 400 times for each order, with the orders shuffled. These are medians in µs from two runs, on ext4 and a virtual disk of a busy machine.

| order | files | steps | µs | what it needs or gives up |
|---|---|---|---|---|
| one sync | 1 | 1 | 262, 253 | |
| **today's** | 4 | 3 | 1,108, 944 | |
| all in turn, with no second thread | 4 | 4 | 1,174, 1,130 | |
| today's, with `sync_file_range` in place of the thread | 4 | 3 | 1,046, 1,008 | a native call |
| both outbox copies at once, with a copy of their last sector | 5 | 2 | 1,105, 796 | a new file and its recovery |
| one outbox copy beside the log, and the other after | 4 | 2 | 960, 689 | A start cannot tell an unfinished commit from damage to the log and one copy. |
| the log's sector copy inside its segment | 3 | 3 | 838 | a new layout of the log |
| a redo journal in two files, with the others synced later | 2 | 1 | 354 | see below |
| write all four out, and flush the device once | 4 | 1 | 320, 307 | It is unsafe on a file system that copies on writing. |

Our guess had been that steps are the cost. They are not: each file's sync flushes the device, which takes 100 µs even with nothing to write, and concurrent flushes mostly queue. The orders that are as safe gain 0 to 16%, and need new recovery code on the path that guards the only copies.

Our first runs always took the orders in the same sequence, and showed `sync_file_range` to be far quicker than the thread. Shuffling removed that.

Only the redo journal could meet the target of twice the other databases' time. It would hold whole sectors of the log and the outbox, and a start would replay it before anything else. But after a power cut, hundreds of acknowledged commits would be in two files and not three, and `verify`, `salvage` and a rollback would all have to replay it first. That is a redesign, and was not begun.

## What was changed

The files of idempotency records grew with every commit, and their tails were truncated, so each of their syncs also committed the file system's journal. They are now padded with zeros to whole sectors, and erased with zeros. Readers already passed over zeros, so the format is the same.

The gain is not shown. A lone client's keyed patches ran at 0.59 of its plain rate before, and at 0.50, 0.81 and 0.86 after. Sixteen clients' ran at 0.56 before, and at 0.52, 0.45 and 1.1 after. The machine's load changed more than that from run to run.
