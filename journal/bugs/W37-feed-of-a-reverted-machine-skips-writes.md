# W37. The change feed of a machine that was reverted with its memory skips writes

Status: mended

Found by: a tester, by reading. A developer then reproduced it.

Scripts: none

## How it showed

A train made 20 writes, which a subscriber saw. It was reverted to before them, and made 30 others. The subscriber came back with its last id, and got `ready` and the last 10 changes, with no `reset`.
The revert was emulated as for [L17](L17-reverted-machine-reuses-tags.md), with the file `runs` put back by hand, since that emulation does not draw the same run id again.

## Cause

An id was a run's random id and a position in the log. It was refused only if some *start* had found the log shorter than that. Such a revert has no start.

## Mend

The id now has a fingerprint of the writes before its position (`LogPrefix`): a hash of the map there, and one of the content of the replica's own last write, because a reverted machine may use its tags again.
A resume works the fingerprint out from the log, and sends `reset` if it differs. The id keeps its form, and one from an earlier release is taken as before.

If that own write has been cut from the log meanwhile, its content cannot be checked. The feed then goes on only if a peer had the write when the id was given out. That peer notices a tag that is used again, and the second write is [made again](../disputed-tags.md) under a new tag, which the feed gives. Where L17 is still open, that does not happen.

## Test

`ChangeFeedsTest.saysSoWhenOtherWritesHaveTaken…` failed with the comparison taken out. `LogPrefixTest` has reused tags, forks and repacking. The emulated revert now gets `reset`.

## Attack

A tester found that the first form sent a needless `reset` whenever the own write had been cut: for 224 of 6,900 ids in random runs with a retention of 10 s. Hence the rule above, with which the tester's script passes. Nobody has attacked that rule.

## Cost

Opening a feed reads up to two segments of the log, and each subscriber keeps a map. The hashes have 20 and 19 bits, so about one such revert in half a million goes unnoticed.
A subscriber gets a needless `reset` if the replica's last own write was on no peer when it left, and has been cut from the log when it returns. So it does after going back to an earlier release.
