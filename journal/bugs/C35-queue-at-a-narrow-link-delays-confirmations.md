# C35. At a narrow link, a queue of trains ends late, and those that wait are slow to have their writes confirmed

Status: open

Scripts: `queue-at-a-narrow-link-delays-confirmations`

## How it showed

The audit's `a_queue_at_an_unstated_rate` (seed 740377966) failed at 897b68f and again at 123e01a, both times on a crowded machine. The six trains were current after 50 to 81 s, where half should be early,
and `wait_for=peer` on a waiting train ran out after 5 s. No write was lost, and no answer was wrong. It passed at 0b2edc2, on a less crowded machine.

## Cause

Not proved. It is probably the trial turns of [C3](C3-eight-weak-trains-starve-a-healthy-one.md): a waiting train's trial puts part of its backlog into the link's queue, ahead of its confirmations.

## Mend

Not tried yet. C3's mend stays, since a train that starves is worse. The scenario's limits are unchanged.

## Test

That scenario.

## Attack

None yet.

## Cost

None yet.
