# N939. One bit in a photo's hashes loses the intact photo

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

One bit flipped in the list of hashes at the end of a train's unsent photo. Every byte of the photo was intact, but it never reached a depot, and got 410.

## Cause

A survey called every chunk unsound if the list was, and only a peer could supply a list.

## Mend

`CopySurvey` hashes the contents when the list is bad. If they add up to the file's id, it cuts the old list off and writes the new one, so a bad sector under the list is left behind. That costs one more reading of a damaged file.

The same mistake had a second form. A copy with a bad list and one bad chunk fetched the list from a peer, and then fetched every chunk, as if it had none. It is now surveyed again once it has the list.

Tests: `FileDamageTest`, in each sweep, and `aCopyWithABadListKeepsItsSoundChunksForAPeerThatLacksThem`.

## What is left

An only copy in which both the list and a chunk are bad serves none of its other chunks, since nothing can prove them.
