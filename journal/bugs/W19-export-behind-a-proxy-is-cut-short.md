# W19. Behind nginx's defaults, an export that is cut short can pass for whole

Status: mended

Scripts: `export-behind-a-proxy-is-cut-short`

## How it showed

Behind nginx's defaults, an export that is cut short can pass for whole. `export-behind-a-proxy-is-cut-short`. HTTP/1.0 has no end mark. Trap: an export's bytes define the digest.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

While an answer without chunks is being sent, its socket has a linger of zero. So the kernel resets it if the process dies, as the replica does if the answer fails, without TLS's last word. A proxy takes a reset for a failure. The export's bytes are unchanged.

Under TLS, nginx takes even a reset for a proper end. So there an export for HTTP/1.0 is made twice from one view of the store, first only to count it, and has a `Content-Length`. Every other answer shows by its own form where it ends.

## Test

`HttpServiceTest.withoutChunksAStreamThatFailsEndsInAReset…`. The script passes in both modes, with its stand-in for nginx. The real nginx was not tried.
The stand-in drops `Tideline-State`, so since W18 the client refuses it at once. A copy that passes the header on, as nginx does, reaches the case, and passes too.
The tests of the first mend were run on the code from before it, and failed.

## Attack

The script was run with the real nginx, and all five exports that were cut short failed as they should. Nothing was found.

The tester of the clients and the API later did the same with `--http-tls`, and got 200 and a proper end with 98 of 150,000 records. `SecurityTest.anExportThatCannotComeInChunks…` failed without the length, and that script now passes with the real nginx.

## Cost

Under TLS and HTTP/1.0 an export is read twice, and is silent for the first pass: 1.7 s for 192 MB. So nginx's 60 s would end one of some 7 GB with an error. `proxy_http_version 1.1` avoids both.
