# L1. `status --until-synced` passes on the only copy, and the runbook then wipes it

Status: mended

Scripts: `until-synced-passes-on-the-only-copy`

## How it showed

`status --until-synced` passes on the only copy, and the runbook then wipes it. `until-synced-passes-on-the-only-copy`
Retire a train, then replace its depot, both by the runbook: 8,001 confirmed records are gone, with no fault at all. Likewise for a train that carries a dead depot's or neighbour's writes.
`StatusCommand.look` counts only the replica's own writes. Rule 6. Trap: fix the target when the command starts, or it never passes under load.

## Cause

The command went by `unsent_writes`, which counts only a replica's own writes, and takes any peer's word.

## Mend

The status has `handed_over_ago_millis`: all that the replica held so long ago is on a linked depot, or for a fleet's only depot on a train. `Handover` notes what is held at each call, and tests those moments later. The command passes once such a moment lies after its own start, the replica is `current`, and nothing waits in `salvage/`.

## Test

Three cases of `HandoverTest` failed with the test of a moment switched off. `StatusCommandTest` covers the command. The script passes in its modes `depot`, `train` and `neighbour`.

## Attack

Its script passed in all three modes. In the simulator the handover was reported within 20 s for trains in a yard, at two depots, under load, after restarts and after a snapshot, and with real processes `--until-synced` passed through a rolling upgrade from 0b2edc2. No way to make it pass on an only copy was found.

A later attack: A train whose only confirming depot was dead, emptied or old did not pass `--until-synced`, and logged `not handed over`. Nor did the command pass in any case of damage that left the only copies in `salvage/`. The one wrong pass followed the deletion told under L5. The script passes with `control`.

## Cost

A lone depot with records and no linked train never passes. Nor does a replica of an older release, when this command asks it. Two more fields in the status.
