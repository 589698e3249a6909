# N939. One bit in a photo's hashes loses the intact photo

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

One bit flipped in the list of hashes at the end of a train's unsent photo. Every byte of the photo was intact, but it never reached a depot, and got 410.

## Cause

A survey called every chunk unsound if the list was, and only a peer could supply a list.

## Mend

`CopySurvey` hashes the contents when the list is bad. If they add up to the file's id, it cuts the old list off and writes the new one, so a bad sector under the list is left behind. That costs one more reading of a damaged file.

A copy with a bad list and a bad chunk cannot make its list, and no longer serves a peer without one. So it fetches the list, and is then surveyed again, which finds its sound chunks.

Tests: `FileDamageTest`, in each sweep. `aCopyWithABadListKeepsItsSoundChunksForAPeerThatLacksThem` covers the second case, and passed before the fix too.

## What is left

An only copy in which both the list and a chunk are bad serves none of its other chunks, since nothing can prove them.
