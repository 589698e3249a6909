# L13. `unsent_writes` stays 0 when the only peer that confirmed comes back empty

Status: open

Scripts: `unsent-is-zero-beside-an-emptied-peer`

## How it showed

`unsent_writes` stays 0 when the only peer that confirmed comes back empty. `unsent-is-zero-beside-an-emptied-peer`. Call `keepOnly` for trains too, and ignore superseded sessions.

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
