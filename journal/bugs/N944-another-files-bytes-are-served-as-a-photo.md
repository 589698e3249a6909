# N944. Another file's bytes are served as a photo

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A stored copy was overwritten with another file of the same size, as by a misdirected write. A `GET` got 200 and the right ETag, but its first chunk was the other file's.

## Cause

A chunk was checked only against the hash that lay beside it, and each caller had to check that list against the root too. `FileReads` did so after it had read the first chunk. That check failed, a peer repaired the list, the retry passed, and the stale chunk was sent.

## Mend

Callers no longer have that duty. `ChunkReader` checks every chunk against a list that it has checked against the file's id. It keeps the latest lists in a twentieth of the files' share of the heap, since the largest list is twice the size of a chunk. A chunk now takes one read where it took two.

The proposed fix was to swap the two reads in `FileReads`. That would have left the same hole for a copy that is overwritten in the middle of a download.

Test: the fault `ANOTHER_FILES_BYTES` in `FileDamageTest`.
