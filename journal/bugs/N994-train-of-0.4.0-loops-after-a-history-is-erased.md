# N994. A train of 0.4.0 loops on a bad block after a history is erased

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A retired train of 0.4.0 returned to a fleet with no users, rules or counters, in which an admin had run `history erase`. It ended each link within a second with "bad block", was never told to upgrade, and delivered 0 to 158 of its 10,000 writes in a minute.

## Cause

An erasure logs a delete in `_history` even if there is no entry. Release 0.4.0 refuses that collection's name, and `OutdatedPeer` looked only at `_users` and at counters.

## Mend

`Store.hasInternalRecords` looks at both internal collections. The real train now delivers all 10,000 writes and is told on its first link. It costs one more seek when a link of version 7 comes up.

Refusing version 7 from level 3 on was the other option. The level rises by itself, so that would cut off every late train of a fleet that uses nothing new.

Test: `UsersInAFleetTest.soItIsInAFleetWithNoUsersWhereAHistoryWasErased`.

## What is left

By reading: if `--log-retention` is longer than `--reclaim-after`, the store can forget the last such tombstone while the log still has its block. The defaults are 6 h and 24 h.
