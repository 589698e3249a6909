# C75. A replica that was killed in mid-install cannot start without a free inode

Status: open

Found by: [the history check](../checks/2027-01-08-third.md), in run 18012.

Scripts: `no-free-inodes-prevent-a-start-in-mid-install`

## How it showed

A replica is killed after its store has taken a snapshot, and before its log has recorded that. On a disk that is out of inodes, each start then exits with `no room`.

## Cause

By reading, `StoreRecovery` must raise the log's maps, which makes a file. The reserve for that holds only bytes.

## What is left

All of it. The script fails each creation of a file, in place of a real lack of inodes.
