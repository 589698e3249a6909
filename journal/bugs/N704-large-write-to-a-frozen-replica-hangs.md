# N704. The clients do not keep the time limits that they state

Status: mended

Found by: a model that tested 7f750409, on real processes.

## How it showed

`tideline import` of one small record gave up on a frozen replica after a minute. An import of 6 MB hung for ever.

## Cause

A socket's time-out bounds only reads. Two more limits were the libraries' and not ours. The Java client gave a TLS handshake only the 5 s of the connection, which is its library's default. We had guessed three minutes. Node's `fetch` ends any call after five minutes of silence, although the TypeScript client states no limit.

## Mend

`TimedBody` drops the connection if 32 KB of a body have not been taken within the call's time-out, and a handshake gets a minute. The TypeScript client passes Node's dispatcher no limits. It finds that dispatcher under the global symbol that copies of undici share, since depending on that package would not suit a browser.

## Test

The first case of `FrozenReplicaTest`, and `limits.test.ts`, fail without the mend. The case of the handshake shows only that it has some limit. The finder's script passes.
