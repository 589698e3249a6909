# N623. `update` never ends behind a proxy that alters ETags

Status: mended

Found by: a model that tested the clients on real processes, behind Apache 2.4 with `mod_deflate`.

## How it showed

The TypeScript client's `update` and `resolve` got 412 for ever, 70 times in 5 s. A patch with the ETag from `get` got a false 412, and so did the status page.

## Cause

Apache turns the ETag of a compressed answer into `"hash-gzip"`. C42's fix, in each of four callers, undid only nginx's `W/`.

## Fix

The replica ignores such a suffix, in `EntityTag.asGiven`, which reads and writes now share. That also mends `curl` and generated clients, which a fix in our clients would not. A weak ETag still matches no `If-Match`, as HTTP demands.

## Test

`ConditionalWritesTest.anETagStillMatchesOnceAProxyHasAddedItsCoding`.

## Cost

None.
