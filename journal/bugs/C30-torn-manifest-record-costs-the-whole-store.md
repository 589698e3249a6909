# C30. A torn, unsynced MANIFEST record costs the whole store

Status: open

Scripts: `torn-manifest-record-costs-the-whole-store`

## How it showed

A torn, unsynced MANIFEST record costs the whole store. `torn-manifest-record-costs-the-whole-store`. The state was built by hand; no real cut has produced it.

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
