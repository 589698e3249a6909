# C13. Damage that is found beside a snapshot ends the process

Status: open

Scripts: `damage-beside-a-snapshot-kills`, `damage-met-by-a-snapshot-ends-the-process`

## How it showed

Damage that is found beside a snapshot ends the process. `damage-beside-a-snapshot-kills`, `damage-met-by-a-snapshot-ends-the-process`. Nothing closes the reader or the installer. Trap: do not force the database shut.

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
