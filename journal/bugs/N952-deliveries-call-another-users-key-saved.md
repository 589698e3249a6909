# N952. A user hears that an unsent key is saved, with another user's tag

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

Bob's request with the key `edit-1` never arrived. Ann saved a write under the same key. `POST /v1/deliveries` told Bob that his key was `saved`, with the tag of Ann's write, so a client that believed it dropped the edit. The shipped clients' keys are random, and never met this.

## Cause

An idempotency record's text had a hash of the key, and a hash of the edits and their user. A retry can compute both, but a question about a key has no edits, so it matched the first hash alone. The lists of keys under way and of keys that have been seen were shared in the same way.

## Mend

The text now ends with a hash of its user's name, and each request under way notes its user once its token has been accepted (`KeyUses`). A record of 0.5.0 has no such ending, so its user is read from its writes in the log. If the log has dropped them, the fate is `unknown`. `OwnKeysTest` asks as three callers, also across a restart and an upgrade.

A record grows by up to 9 bytes, and the file still holds over 10,000.

We first meant to hash the user's name into the key's hash. But a retry with a garbled token has no user, so its 401 would have vouched that a key which was saved had never been seen.

## What is left

A request whose token has yet to be checked counts as anybody's, so for that instant another user may hear `under-way`, and asks again.
