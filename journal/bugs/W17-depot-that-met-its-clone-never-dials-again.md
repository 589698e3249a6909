# W17. A depot that once hears its own name at a peer's address never dials it again

Status: partly mended

Scripts: `depot-that-met-its-clone-never-dials-again`, `address-that-led-to-a-caller-is-never-dialled-again`

## How it showed

A depot that once hears its own name at a peer's address never dials it again, and is then `current` while cut off. `depot-that-met-its-clone-never-dials-again`
`Dialler.isSelf` goes by the name, and never expires. Trap: depots that share one list of peers, themselves included, must still found a fleet.

## Cause

An address was taken for the replica's own by the name that answered, and for good.

## Mend

It is so only if the greeting has this run's instance, and is dialled again every 30 s. A namesake counts as a peer that has yet to answer.
An address is also served only by a link with the very run that last answered there. If two addresses have answered to one name, the one that carries no link is dialled again every 30 s.

**What is left.** An address that has led for a moment to a depot which is not listed, and which had dialled in itself, is not dialled again while that link lasts. Dialling every address of a depot that carries no link again, every 30 s, has yet to be tried.

## Test

`OfflineTest.aDepotThatHasMetItsNamesake…` and two cases of `DiallingTest` failed on the code before their mends. `depotsThatShareOneListOfPeers…` tests the trap. The script passes, and so does the attacker's.

## Attack

With real processes, an address that had once answered under *another* linked depot's name was never dialled again, so that its depot said `current` and 404, and the fleet never converged. That is mended.

A later attack: An address that had once answered under a linked fellow's name was never dialled again, so a depot said `current` and 404 with every link sound. That was mended and rechecked for a clone. Still open: the same happens if the one listed address leads for a moment to a real depot that has dialled in. The script passes with `control`.

## Cost

A replica that lists itself, or one peer twice, greets it every 30 s. A depot greets a peer that has restarted once more, even if that one has dialled first.
