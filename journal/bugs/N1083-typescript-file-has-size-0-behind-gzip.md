# N1083. A file has size 0 behind a proxy that compresses

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

Behind nginx with gzip, `FileContent.size` in the TypeScript client was 0 for a file of 20,000 bytes.

## Cause

The proxy drops `Content-Length`, and `Number(null)` is 0.

## Mend

A download repeats its length in `Tideline-File-Bytes`. With neither header the size is NaN. The Java client never asks for compression.

Test: "a file's size survives a proxy that drops its Content-Length" in `files.test.ts`.
