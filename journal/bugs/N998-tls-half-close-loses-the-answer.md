# N998. A TLS half-close loses the answer

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A client sent a whole request under TLS 1.3, said with `close_notify` that it had no more to send, and waited. The write was saved, and no answer came.

## Cause

Netty's engine for BoringSSL closes both directions when it reads a `close_notify`, as TLS 1.2 required. It has no setting for that.

## Mend

`CloseNotifyDelay` keeps such a record from the engine until the connection asks for more input, which is after the answer. The record is encrypted, so it is known only by being the last of a read, and by its size. A record of data with that size is passed on as soon as it is needed, or when anything follows it.

The JDK's engine allows a half-close, but it is slow until it has been compiled, which is why BoringSSL was chosen. The cost of this fix is two comparisons for each read under TLS.

Test: `SecurityTest.aClientThatEndsItsHalfOfTheTlsSessionStillGetsItsAnswer`.

## What is left

A `close_notify` with other padding than none or the JDK's, or one that is split between two reads, still loses the answer.
