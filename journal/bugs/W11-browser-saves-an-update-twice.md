# W11. In a browser, `update()` is applied twice

Status: partly mended

Scripts: `write-resent-across-a-restart-is-saved-twice`

## How it showed

In a browser, `update()` is applied twice, and a saved write is reported as refused. `browser-saves-an-update-twice`
Chromium resends a POST after a reset, unseen, and the copy gets 412. It needs a key by which the replica knows a repeat. Trap: equal values do not show whose write it was.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

`client-js` sends an `Idempotency-Key`. `RepeatedWrites` gives a request with the same key and the same edits the first one's tags, and makes it wait if the first is still under way.
Keys are in memory, so a refusal says how far back they reach. If the client first sent its request before then, it throws `NoAnswer` in place of `Refused`, and `update` stops.
The two pages use no key: their writes are conditional, and they no longer say "not saved" of a 412.

**Still open.** A write without a condition that is resent across a restart is saved twice. Keeping the keys on disk, in the commit that saves the write, has not been tried.

## Test

`ConditionalWritesTest.aRequestThatComesAgainWithItsKey…`, and "a request that is resent unseen" in `client-js`, which also restarts the replica between the two copies. `browser-saves-an-update-twice` passes.
The tests of the first mend were run on the code from before it, and failed.

## Attack

Sixteen copies at once of one conditional write got one tag, the same key with other edits made a new write, and after keys had given way the refusal said so. No browser was used. By reading, a resent copy that is refused before its key is looked up (401, 403 or 408) is still reported as refused, though the first was saved. That is rare, and still open.

## Cost

Up to 2 MB of heap, and a hash of each write that has a key. A write *without* a condition that a browser resends across a restart of the replica is still saved twice, and reported as saved.
A copy that is refused before its body is read, because the token was withdrawn between the two or the body stalled, is still reported as refused.
