# C28. One batch holds up every write for 32 to 47 s

Status: mended

Scripts: `writes-to-a-huge-record-hold-up-all-others`

## How it showed

One batch holds up every write for 32 to 47 s. `writes-to-a-huge-record-hold-up-all-others`. `RecordEdits.takeInParts` reads the record again for each part, on the commit lane.

## Cause

Writes were prepared on the commit lane, however much of their records that had to read.

## Mend

`FieldBuckets` deals the record's entries to the batch's parts in one pass, which brought the wait down to 12 s.

A commit now weighs each record before it reads it, and gives up beyond 32 MB (`CommitWork`). The heaviest requests are then *drafted* on a lane of their own (`HeavyRequests`), with made-up ticks, and get their real ticks and stamps in a later commit.
Until then, other local writes to the same records wait, since a clock's write must have seen its earlier ones. All other writes go on. A remote write that arrives meanwhile is concurrent, just as one that arrives during an fsync always was.
Conditions are checked on the view that the draft is made from, and again in the commit. If one has changed, or the clock has been left, the draft is made again.

## Test

`HeavyWritesTest` has the order of answers, a clock that is left, and a power cut at every disk operation. It fails if drafts are made on the commit lane, if they hold back every other write or none, or if a draft is committed under a clock that has been left. See also [C26](C26-batch-of-small-puts-is-refused-with-room.md)'s tests, and `RecordEditsTest`.
The script passes: on a busy machine a small write waited 2.3 s beside the batch with `keep`, and 3.6 s beside the same with `latest`.

## Attack

Of the first mend: six wide patches in one batch, to a record with 21,000 conflicts, gave the same values and conflicts as the same patches sent one by one.
The drafts first checked conditions only once, so a `latest` line with a stale ETag erased a value that had arrived meanwhile. `HeavyWritesTest.itsConditionIsCheckedAgain…` fails without the second check.

A later attack: A build whose limits were shrunk, so that small writes were drafted and staged, ran the history check once: 14,882 writes, 32 power cuts and 34 full disks. No write was lost and no read was wrong. Only B3 failed, and the three cases shown were edits written in two parts, which the shrunken limits cause and the check does not expect.

A later attack: A heavy batch passed an `if_match` that a peer's write had made false during the draft, and its `latest` line erased that value. That was mended and rechecked. Small writes waited 4.3 s at most beside other kinds of write to a huge record, also with a stamp far ahead.

## Cost

A request that turns out to be heavy has up to 32 MB of reading done twice, and heavy requests go one group at a time. Others still wait while a large request is packed, logged and shown, as they do with `latest`.
Up to 80 bytes for each field of a wide batch, while it is prepared.
