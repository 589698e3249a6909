# C57. An unreadable footer at a depot stops a train's refill

Status: mended

Found by: the last attacker of the mend of [L32](L32-store-is-deleted-on-a-damaged-peers-word.md).

Regression scripts: `unreadable-footer-at-a-depot-stops-a-refill`

## How it showed

A train had set its store aside, and had no room for two. At its running depot, the sector with one table's footer gave EIO. The depot still read every record, but said `store_damaged`, and the train stayed `restoring` until the depot was restarted. Nothing was lost.

## Cause

L32's mend makes the depot open each table afresh before the train may delete its copy. It put a footer back from `ends/` if the bytes were wrong, but not if the read was refused, since that may pass.

## Fix

The check now writes the end back after a refused read too. It writes only the bytes that the table was made with, so that does no harm if the refusal would have passed. The table is then read through, as before.

An end is still not put back if it has no copy, if the disk refuses the write, or if `store/` cannot take the table's mark. Those cases belong to W2.

## Test

`RefusedSectorIT.aCheckOfTheFilesWritesARefusedEndAgain` fails without the fix. So does the script, which also shows that the depot goes on to refill the train. Both imitate the bad sector with a preloaded library, so a real one was not tried.

## Cost

One more write and fsync of a table's end after a refused read.
