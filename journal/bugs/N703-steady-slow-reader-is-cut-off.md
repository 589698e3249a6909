# N703. A steady but slow reader is cut off

Status: mended

Found by: a model that used release 0.4.0 as a new user would, on real processes.

## How it showed

A client that read an export at under 23 KB a second was dropped as one that had read nothing for a minute. Linux grows a socket's send buffer to 4 MB, and reports it writable only once a third of that is free.

## Fix

A write succeeds as soon as any of the buffer is free, so a waiting `BlockingChannel` tries one twice a second. It does not try while other clients wait for its memory, or a trickling reader could hold that memory for ever. A small fixed send buffer would also have shown progress, but would cap exports over long links.

The end of an answer could be lost in two more ways. A connection counted as idle while its last two chunks were still queued, so it could be closed to make room for a newcomer. And a connection that was to close after its answer gave those chunks only 10 s. Both now wait until the kernel has the whole answer.

## Test

Two cases in `HttpServiceTest`. The wait before a close has none.
