# C49. A tokens file that is rewritten in place locks every client out

Status: mended

Scripts: `tokens-file-made-anew-and-empty-withdraws-nothing`

Found by: a tester.

## How it showed

Clients with a valid token got 401 for a second, while the file was replaced by another that had that token too.

## Cause

A file that is rewritten in place is empty for a moment. The replica read it then, and an empty file lets nobody in.

## Mend

A file that has become empty is believed only at the fourth look in a row, and if it has not been written to meanwhile (`WatchedFiles`). The tokens are parsed from the very text that was looked at.

## Test

`WatchedFilesTest` has a file that is empty for one look, and one that is missing in between. The script failed in its modes `anew` and `rewritten` on the first mend, and passes now.
The parts of the second mend were later taken out. `aFileThatWasMissingInBetweenIsTakenForEmptyOnlyIfItStaysSo` then failed, and so did `theTokensAreParsedFromTheReading…`, which was added for the second reading.

## Attack

The first mend looked at one reading and parsed a second, so 215 of 2,352 writes still got 401 while the file was rewritten every 2 ms.
And a missing file read the same as an empty one, so after `rm` and a later `touch` the old tokens stayed in force for good. Both were mended.
Against those, tokens were withdrawn within 4 s when the file was emptied in eight ways, and under constant rewriting none of 2,843 writes got 401. But a file that was emptied again every 2 s withdrew nothing until that stopped. It is now believed at the twentieth look in any case, and `aFileThatStaysEmptyIsTakenForEmptyThoughItIsTouchedAllTheTime` failed before that.

Against the limit of twenty looks: all of 7,552 writes got 200 while the file was rewritten every 2 ms, and an empty one that kept being touched withdrew its tokens after 19.9 s.

## Cost

Emptying the file withdraws its tokens after 4 s, and not after one, or after 20 s if it keeps being touched. A file that is written in several pieces can still be read between two of them, so replace a long one by renaming.
