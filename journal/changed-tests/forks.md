# Tests that changed with the repair of forks

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `ForksTest.aRestartedWriterGetsANewStoreIfTheFirstBranchHasLeftTheDepotsLog` | Both sets everywhere, and a new store | A repair needs no new store. | `aRestartedWriterIsNotCurrentUntilItHasAFirstBranch…` has the same faults, and also forbids `current` without the first set. `aWriterGetsANewStore…OfThePreviousRelease` keeps the old demand. |
| `BoundsTest.afterASoakOfTunnelsAndSnapshotsNothingIsLeftBehind` | At most four other files | There is a new file, `fingerprints`. | The same count, and that file must be under 700 bytes. |
| The random runs' ban on the scrub's alarm | No alarm at all | The scrub may now rightly be the first to find a fork. | An alarm is allowed only after a revert, for a range that includes the forked collection. A repair in a run with no revert fails it. |
| The random fault `REVERT_MACHINE` | A train with no neighbours, any number of times | It is wider. It was narrowed for a while after failures, and that is undone. | Any number of times, in any fleet, with restarts. Outside a mixed fleet the victim may be a depot or a neighbour, with a first set that only one peer has. The revert now also waits until the writer shows its first set, since a blind write that has not left the disk has no other copy. |
| `audit/known/sent-salvage-gives-way-to-a-forged-snapshot` | No loss to a forged snapshot after damage | It no longer reached its case. | `forged-snapshot-claims-unconfirmed-writes`. It has no full disk. Writes that a depot had confirmed are in `forged-tags-meet-confirmed-writes tunnel-snapshot-told`, which fails. |
| `ForksTest.branchesThatReachedTheTwoSidesOfAPartition…` | Both sets everywhere, and a repair of records | While the logs have both sets, they are copied from there. | The same, with a fork reported after the short partition and a repair after the long one. |
| `ForksTest.theScrubRepairs…` and `revokingItsWriter…` | Only the scrub, or a revocation, finds the fork | A fingerprint that followed a snapshot started a comparison first, on some seeds. | The same assertions. The depots write nothing while they are apart, and their logs expire before the fingerprints are deleted. |
| `ForkCopiesTest` | Copies come in order, with new ticks | Tags are now given one step later. | The same assertions, on the originals' ticks. |
| The random fault `REVERT_MACHINE` | Each write has a record of its own | It is wider. | Both sets usually also write one field, and both values must show. A scoped train must show those in its scope. |
| `Convergence` | The first machine's records are what the writes add up to | After a revert the first could be a scoped train. | The first depot's. Every machine is still compared with it. |
