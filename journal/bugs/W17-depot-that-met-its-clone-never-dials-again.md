# W17. A depot that once hears its own name at a peer's address never dials it again

Status: mended

Scripts: `depot-that-met-its-clone-never-dials-again`

## How it showed

A depot that once hears its own name at a peer's address never dials it again, and is then `current` while cut off. `depot-that-met-its-clone-never-dials-again`
`Dialler.isSelf` goes by the name, and never expires. Trap: depots that share one list of peers, themselves included, must still found a fleet.

## Cause

An address was taken for the replica's own by the name that answered, and for good.

## Mend

It is so only if the greeting has this run's instance, and is dialled again every 30 s. A namesake counts as a peer that has yet to answer.

## Test

`OfflineTest.aDepotThatHasMetItsNamesake…` failed on the code before the mend. `depotsThatShareOneListOfPeers…` tests the trap. The script passes.

## Attack

Only read, and its script was rerun and passed. Nothing was found.

## Cost

A replica that lists itself greets itself every 30 s.
