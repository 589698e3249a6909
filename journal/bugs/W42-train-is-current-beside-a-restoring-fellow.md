# W42. A train says `current` while its depot is `catching-up` beside a restoring fellow

Status: mended

Scripts: `train-is-current-at-a-depot-that-is-catching-up`

Found by: the tester who recorded what clients saw.

## How it showed

The hub of three depots lost its disk while one spoke was away. The other spoke said `catching-up`, and 404 for a write that only the absent one held. Its train said `current` and 404, for as long as that lasted (D22).

## Cause

A depot that streams with a restoring one is `catching-up`. But it lacks no write that it can name, so it told its trains of no lag, and they go only by lags.

## Mend

Such a depot sends its trains a lag that names no write (`HeartbeatSender.withRestoringFellows`). It is marked as the lags for absent depots are, so that it keeps no train `restoring`. No depot is sent it, so it does not spread.

## Test

`OfflineTest.aTrainIsCatchingUpWhileItsDepotIsForAFellowThatIsRestoring` failed on every seed without the mend.

## Attack

A tester found two faults that this mend had caused. The new lag hid one that named a write, and a train took that for the end of a backlog that it had saved. A lag that names no write now ends nothing (`BacklogTest.norOnceItsDepotAlsoTells…`).
And a coach that lists no depot stayed `restoring`, since its engine was no longer `current`. A depot that is sound now says so in that lag (`UpstreamLag.RESTORING_FELLOW`), and the engine then passes its word on (`RelayedWordTest.aFellowThatStaysRestoring…`).
Both tests failed on every seed before, and the scripts pass. 
A second tester found that the engine then kept its claim on a backlog whose holder had been retired, and so gave no word. That lag hides no other, so it now ends such a claim (`norDoesABacklogWhoseHolder…` failed before). Nobody has attacked that.

## Cost

While a depot restores, be it only a new one, the trains of the depots that stream with it say `catching-up`, as those depots already did. The waits of [W24](W24-replaced-depot-takes-the-word-of-an-offline-fellow.md) and [C39](C39-dead-address-keeps-all-depots-restoring.md) now reach those trains too.
