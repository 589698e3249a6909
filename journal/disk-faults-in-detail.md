# When the disk fails, in detail

These passages were shortened or left out when [the manual's page](../docs/disk-faults.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases.

## A write or an fsync fails

If the failure is in the log, the outbox or the install of a snapshot, the process exits without answering the writes under way. After a failed fsync, Linux may go on showing data that it will never write, so the next start writes the last commit again before trusting it. Any other failure is retried.

## Data goes bad

| what is damaged | what happens |
|---|---|
| both copies | The outbox is rebuilt from the log, and the replica calls none of its earlier writes settled until it learns that two depots have them. If the log is too damaged to say what it held, the replica holds a [roll call](../docs/runbook.md#replacing-a-depot), as if it had lost its disk. |
| the footer of a table | It is restored from its copy in `store/ends`. |
| a half-received snapshot | It is fetched again. |

### The refill

The files in `salvage/` are deleted when the refill is complete. If the refill needs their room, they go earlier, but only after a peer that holds their writes has read its whole store and found no damage.

## Finding rot before a reader does

Both checks read through the operating system's cache, so damage under a cached block shows only after the block is evicted.

## When writes return after `accept-loss`

A retired member can return with writes that were given up, so the replica that accepted it keeps two lists in `outbox/`.

- The first has the blind writes that were admitted without some of their needs. If the values that they should have replaced return, the replica removes those values, and is `restoring` until it has.
- The second has the records of the writes that it reissued. The original may return, or another replica may have copied it too. Whatever a client deletes or replaces under one of those tags, the replica also removes under the others. It checks 1,000 such records every five seconds. A value that nobody has changed stays under both tags, as a conflict between equal values.

Other replicas can show the old values until this replica has received them and its removals have spread. Backups do not include the lists.

## Stamps of blind writes

A blind write must outrank the values that its replica had shown in that record, although it cannot read them. It normally outranks the highest stamp that the replica has seen. While that stamp is over a minute ahead, the replica keeps a list of the records that have such stamps, so that a blind write follows one only in its own record. If the list is unfinished or unreadable, or over 65,536 records belong in it, the blind write outranks the highest stamp. A `latest` write is then saved as `keep`, because it would otherwise hide other replicas' later writes to its record.
