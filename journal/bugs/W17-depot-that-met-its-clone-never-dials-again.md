# W17. A depot that once hears its own name at a peer's address never dials it again

Status: mended

Scripts: `depot-that-met-its-clone-never-dials-again`, `address-that-led-to-a-caller-is-never-dialled-again`

Found by: the owner's list of bugs, and then the helpers who attacked its mends.

## How it showed

A depot that once hears its own name at a peer's address never dials it again, and is then `current` while cut off. `depot-that-met-its-clone-never-dials-again`
`Dialler.isSelf` goes by the name, and never expires. Trap: depots that share one list of peers, themselves included, must still found a fleet.

The first case is from the owner's list. The helpers who attacked its mends found the others, which are under Attack.

## Cause

An address was taken for the replica's own by the name that answered, and for good. More widely, whoever had last answered at an address was taken to be there for as long as any link to it lasted.

## Mend

It is so only if the greeting has this run's instance, and is dialled again every 30 s. A namesake counts as a peer that has yet to answer.
An address is also served only by a link with the very run that last answered there. A depot greets each of its addresses again every 30 s, linked or not, and links with whoever answers if that is somebody new.
It does so even if its link was made at that very address, since a connection outlives a change to a name or a route. A train does this only for a neighbour's address that has answered under the same name as another.

So a depot finds the right peer within about 30 s of its address leading there again. Until then it cannot know of that peer's writes, as if their link were down.

## Test

`OfflineTest.aDepotThatHasMetItsNamesake…` and four cases of `DiallingTest` failed on the code before their mends. `depotsThatShareOneListOfPeers…` tests the trap. The last two are `orToADepotThatIsNotListedAndHadDialledIn` and `evenIfTheLinkThatWasMadeThereStaysUp`. The scripts pass.

## Attack

With real processes, an address that had once answered under *another* linked depot's name was never dialled again, so that its depot said `current` and 404, and the fleet never converged. That is mended.

A later attack: An address that had once answered under a linked fellow's name was never dialled again, so a depot said `current` and 404 with every link sound. That was mended and rechecked for a clone. The same happened if the one listed address led for a moment to a real depot that had dialled in, which has since been mended.

Against the last mend: four depots and three trains of three releases stayed `current` for 70 s under load, and logged nothing. With new connections refused and the old link up nothing flapped, though the depot then dials about 1.3 times a second. When the address then led to a third depot, its write came in 0.7 s. Nothing was found. The greetings were not tried under TLS on a full link.

## Cost

A depot opens one more connection to each of its peers every 30 s, for a TLS handshake and a greeting: two a second if it lists 60. A depot greets a peer that has restarted once more, even if that one has dialled first.
