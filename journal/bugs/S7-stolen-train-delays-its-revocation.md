# S7. A thief holds off its own revocation

Status: mended

Scripts: `stolen-train-delays-its-revocation`

## How it showed

A thief holds off its own revocation, and the withdrawal of tokens, with badly signed lists. `stolen-train-delays-its-revocation`
They are checked on the lane that watches the files, under `RevocationStore`'s lock.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

The files are watched on a thread of their own. Lists are checked outside the lock, at most 32 and 4 MiB from a message, and one message of a name's at a time. A name that has sent a bad one is not heard for 10 s.

The first mend looked whether a list would add anything before it checked the signature. The attacker made that take minutes, with serial numbers of one hash. Now only a list whose very bytes are known is passed over.

## Test

`RevocationStoreTest.aPeerThatSendsABadList…` and `aListIsJudgedByItsSignature…`. The attacker's `thiefs-colliding-serials-stall-a-depot` passes.
The script passed until S9's mend, which ends the thief's first link at once. It waits for just that, and so now judges before the files have been read, and fails even with `--control`. A copy that waits for the links which were still open fails on 0b2edc2, and passes now in both modes.
The tests of the first mend were run on the code from before it, and failed.

## Attack

The first mend made a new bug: it put an unsigned list's serial numbers into a hash set before checking the signature. Four lists with colliding numbers kept an honest write from the depot for over 60 s after the thief was revoked. That was mended and rechecked. A list of 100,000 nested sequences did no harm.

A later attack: Blocks that unpack to 30 MB took the threads that merge revocation lists, which became S22. Costly heartbeats stopped the loop altogether, which became S18.

## Cost

While an authority is being replaced, a list from a peer that has one which is unknown here can be a minute late.
