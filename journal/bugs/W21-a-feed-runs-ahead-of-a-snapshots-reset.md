# W21. A change feed gives writes before the reset of a snapshot that their writers had read

Status: mended

Scripts: none

## How it showed

Once, in the history check on 47332ce. For 0.3 s of an install, a train's feed gave 14 local writes whose clients had already read the snapshot's records, and sent `reset` only afterwards.

## Cause

A snapshot reaches the store first, and the log's maps after it. The feed learnt of it from the log alone.

## Mend

`FeedSubscription` sends nothing while the store shows writes that the log's maps lack. The raise then brings the reset.

## Test

`FeedSubscriptionTest`, which holds a store at that moment, and fails without the mend. The run that showed it turned on timing, and was not repeated.

## Attack

Nobody has tried to break this mend yet, but for the history check, which found the bug.

A later attack: Four feeds (plain, slow, of one collection, and resumed after every fifth event) followed a train and a depot through 18 snapshots, five of them with a kill just after the install, while clients wrote down what they had read. No write came before its reset, and none was skipped or repeated. The same run on 0b2edc2 gave writes before their reset, so it reaches the case. Nothing was found.

## Cost

A feed pauses from when a snapshot is shown until the log has been raised, and compares two maps for each stretch that it sends.
