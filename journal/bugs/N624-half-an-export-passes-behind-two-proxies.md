# N624. Half an export passes for the whole behind two proxies

Status: mended

Found by: a model that tested the clients on real processes, behind nginx. Build d8a37b6d has it too.

## How it showed

An nginx with its defaults stood before another, or before a TCP forwarder, and the replica was killed in mid-export. `tideline export FILE --overwrite` exited with 0 after 6,720 of 80,000 records, and replaced the older file. That needs the cut to fall between two lines. Otherwise it gave the exit code for bad input.

## Cause

An export had no end mark. [W19](W19-export-behind-a-proxy-is-cut-short.md)'s reset and `Content-Length` guard only the replica's own hop.

## Fix

Both clients ask, in `Accept`, for an export that ends with an empty line, and demand that line if the answer's type promises it. The plain export keeps its bytes, since they define the digest. We chose `Accept` because an older replica refuses an unknown parameter, and its CORS rules would refuse a new header.

Our first fix compared the whole type, and the tester found that a whole export then failed behind an nginx that adds a charset.

An export from an older replica, or by a caller who does not ask for the mark, can still be cut unseen behind such proxies. Compare its SHA-256 with the digest.

## Tests

`CutAnswersTest.norDoesOneThatAProxyHasEndedProperly`, `RecordsTest.anExportEndsWithAnEmptyLineForACallerWhoAsks`, and one in the TypeScript client's `records.test.ts`.

## Cost

One byte. A marked export is no longer read twice under TLS and HTTP/1.0.
