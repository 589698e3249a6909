# Scopes, in detail

These passages were shortened or left out when [the manual's page](../docs/scopes.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases.

## Choosing ids and scopes

A replica has no priorities among its records. If a train needs everything, but its crew needs their own lines first, run a scoped replica beside the full one, under another name. After a 421 the application asks the full one, with its last tag as `wait_for`.

## How its writes reach the fleet

After a move to a depot that is behind, the train hands its writes over about once a second, and the depot keeps them *parked*, on its disk and hidden from readers. That usually ends within a second or two. If the depots are cut off from each other, it lasts until they meet.

## A scoped train is no copy

If every depot and full train loses writes that a scoped train has seen, that train is *stranded*. It may show values that no other replica has, and its later writes stay parked at the depots. After about 30 seconds it reports `catching-up`, and `waiting_for` has the reason `stranded`. It hands over the lost writes that it made itself, if its log still has them. That ends it if no others are lost, and so does a full train or a backup that brings the rest back. Otherwise:

1. Stop the train's clients, and wait until its status no longer says that its writes have yet to reach the depot. Export its records with `tideline export --within-scope`.
2. Stop the train, move its data folder aside, and start it on an empty one.
3. Run `tideline accept-loss --force` on its depot, which then shows the parked writes. Without `--force`, those that follow a lost write of the train's own stay parked, and the train stays `restoring`.
4. Compare the export with the depot's records, and enter again what is missing.

## Catching up

A depot that has had a scoped train in the last day keeps a second copy of its recent log, split by key, so a backlog costs it only what the scope holds. With 30,000 writes a second that takes 400 MB of disk. A depot without the copy filters its whole log, which takes about five times the CPU.
