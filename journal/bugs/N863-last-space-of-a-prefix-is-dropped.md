# N863. A prefix's last space is dropped in silence

Status: mended

Found by: a model tester, breaking the fix of N981. No release had the bug.

## How it showed

`--write 'jobs/Line 1 '` granted lines 10 to 19 too.

## Cause

Each range was trimmed, so that spaces could stand beside commas.

## Mend

A space at the end of a prefix is now refused as doubtful, unless a backslash vouches for it. `TypedRangesTest` shows it.
