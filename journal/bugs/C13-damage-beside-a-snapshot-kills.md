# C13. Damage that is found beside a snapshot ends the process

Status: mended

Scripts: `damage-beside-a-snapshot-kills`, `damage-met-by-a-snapshot-ends-the-process`

## How it showed

Damage that is found beside a snapshot ends the process. `damage-beside-a-snapshot-kills`, `damage-met-by-a-snapshot-ends-the-process`. Nothing closes the reader or the installer. Trap: do not force the database shut.

## Cause

A stop left the snapshot's reader or installer open, and with it the database and its lock.

## Mend

`RocksStore.close` closes those that are still open. It runs only once no lane is at work, so nothing is forced. A reader that fails is closed at once.

## Test

`StoreDamageTest.aStoreOpensAgainThoughItWasClosedAmidSnapshots` failed without the mend. Both scripts pass, also with `--control`.

## Attack

Reran `damage-beside-a-snapshot-kills`, and had stores replaced within the process as their links came up. Nothing was found.

## Cost

None.
