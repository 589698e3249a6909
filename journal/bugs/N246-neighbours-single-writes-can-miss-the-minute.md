# N246. Neighbours' single writes can take over a minute to reach a depot

Status: partly mended

Scripts: none

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

Under TLS, four neighbouring trains made single writes in a tunnel. After it, those reached the depot at 500 to 1,500 a second, so 77,731 took 53 s. A longer tunnel would miss the promised 60 s.

## Cause

A train signs each parcel that it gives to a neighbour, so each single write has its own signature. The depot verified that signature once for each train that brought the parcel, even if it already held the write.

## Mend

`ParcelReceiver` no longer verifies a parcel whose writes are held. We expected that to remove the repeats, but verifying still took two fifths of the depot's profile. Trains bring the same parcels at the same moment, before any is held. So `RecentVerifications` also shares each verdict between the links.

That helped little. With six replicas on four shared cores, 24,000 writes took 27 s after the first change, and 60,000 took 56 s after both. Each is one run.

## Test

`SingleWritesTest.aParcelThatIsAlreadyHeldIsNotVerified` and `RecentVerificationsTest`. `SingleWritesTest.aLongTunnelCostsFewerSignaturesThanWrites` is expected to fail.

## Cost

About 1 MB of heap, and one more hash of each signed statement.

## What is left to try

The depot still verifies one signature for each carried write, on one thread for each link, and admits each write as a parcel with a whole map of needs. A writer could sign a digest of many parcels from time to time, which needs a new format.
