# L1. `status --until-synced` passes on the only copy, and the runbook then wipes it

Status: open

Scripts: `until-synced-passes-on-the-only-copy`

## How it showed

`status --until-synced` passes on the only copy, and the runbook then wipes it. `until-synced-passes-on-the-only-copy`
Retire a train, then replace its depot, both by the runbook: 8,001 confirmed records are gone, with no fault at all. Likewise for a train that carries a dead depot's or neighbour's writes.
`StatusCommand.look` counts only the replica's own writes. Rule 6. Trap: fix the target when the command starts, or it never passes under load.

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
