# N943. A passing read error makes a sound photo gone

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

After one second of read errors, a request for a train's intact, unsent photo got no answer for 40 s, although it had `timeout=2s`. It then got 410.

## Cause

A survey took a refused read for a bad chunk, and its verdict stayed for as long as a reader kept the file in memory. The search for a holder did not count this replica's own copy. The hang was a second read, of the list of hashes, which had a minute's deadline.

## Mend

A refused read is tried again for 3 s before the copy is doubted. A survey that met a refusal expires, and the next reader has it made again. Until a survey has met none, the file is not called gone. The second read went with [N944](N944-another-files-bytes-are-served-as-a-photo.md). [The design page](../stored-files-and-bad-disks.md) has the options.

Tests: `FileDamageTest.aTrainsOnlyCopyIsServedAndDeliveredIfItsContentsSurvive` and `aFileThatTheDiskOnlyRefusesIsNeverCalledGone`.
