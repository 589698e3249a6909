# W4. An empty train takes the word of a depot that says it is behind or offline

Status: open

Scripts: `empty-train-trusts-a-depot-that-is-behind`

## How it showed

An empty train takes the word of a depot that says it is behind or offline, and denies its own confirmed write. `empty-train-trusts-a-depot-that-is-behind`
`PeerAnnouncements.on` lets any depot vouch that is not restoring. Rule 2. Trap: a depot flickers to `catching-up` whenever a train links, so do not ask for `current`.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
