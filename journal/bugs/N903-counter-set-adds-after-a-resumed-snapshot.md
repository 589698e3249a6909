# N903. After a restart in a snapshot, setting a counter adds to it

Status: mended

Found by: a model tester, on df9984c0.

Scripts: none

## How it showed

A train was restarted in the middle of a snapshot, finished it and said `current`. A patch that set a counter of 40 to 100 got 200, and every replica then showed 140.

## Cause

A write looks for changes to cancel only if the store's filter, `UpdatedFields`, has heard of parts in that collection and field. The filter hears of a snapshot's parts as its pages are decoded. After a restart the files that were already staged were taken over without decoding their pages, so the filter was saved without them.

## Mend

The pages of a staged file that is taken over are decoded all the same. The guard on users and the watch on tombstones, which were skipped in the same way, now see them too.

A store that was hit cannot be told from one without counters, since its filter may be empty. So the store's label now ends with a byte that vouches for the filter, which 0.5.0 ignores and never writes. Without it the filter says yes to everything, until `PartSearch` has read the rows once. That starts a minute after the store is opened.

Other options:

- Setting every bit when a file is taken over saves the decoding, but makes every write of that store read its record for ever, and makes it refuse peers of 0.4.0.
- Searching at the start would keep a large depot down for the length of a full scan.
- The scrub was proposed, but it compares records as they are shown, and it can be turned off.

## Test

`UpdatedFieldsTest`: one case resumes a snapshot, and three open a store with the label of an earlier release.

## Cost

A resumed snapshot decodes the pages that it had already staged. Each older store is read once, and until then every write reads its record, as those in a collection with counters always do. Neither was timed.

## What is left

A counter that was set wrongly stays wrong until it is set again, since the write says nothing of what it should have cancelled.
