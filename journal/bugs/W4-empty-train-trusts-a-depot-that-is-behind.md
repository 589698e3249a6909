# W4. An empty train takes the word of a depot that says it is behind or offline

Status: mended

Scripts: `empty-train-trusts-a-depot-that-is-behind`

## How it showed

An empty train takes the word of a depot that says it is behind or offline, and denies its own confirmed write. `empty-train-trusts-a-depot-that-is-behind`
`PeerAnnouncements.on` lets any depot vouch that is not restoring. Rule 2. Trap: a depot flickers to `catching-up` whenever a train links, so do not ask for `current`.

## Cause

Any map of a depot that was not restoring counted as its word.

## Mend

A depot marks its maps as no word while it is offline, or behind a linked depot other than the asker, and sends a fresh one when that ends. The asker also checks its last heartbeat, for older depots. A lag that was shared over a stream now ends once the `Overdue` map is held, or one stalled depot would keep others from giving their word.

## Test

`RestoringTest.anEmptyTrainDoesNotTakeTheWordOfADepotThatIsBehind` and `norOfOneThatIsOffline` failed on the code before the mend. `aStalledDepotDoesNotKeepAnotherRestoring` follows an attacker's case. The script passes in its modes `behind` and `offline`.

## Attack

In the simulator one full or slow depot in a mesh of four could keep a replaced depot or a new train `restoring`, and healthy depots `catching-up`, for as long as it lasted, since a lag that had been shared for a moment stayed shared. That was mended, and rechecked on ten seeds of each case. No way to end restoring on a depot's word against rule 2 was found.

A later attack: A train that was wiped beside a stalled backlog, in those random fleets, said `current` and 404 only through the fault told under W3. The script passes with `control`.

## Cost

A new train stays `restoring` at a depot that is cut off or behind. With two depots of which one is dead, that lasts until the dead one is retired.
