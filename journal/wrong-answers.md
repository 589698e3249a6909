# Wrong answers about states, grants and clocks

[A review](checks/proofs.md#every-known-issue-that-loses-writes-or-answers-wrongly) called each of these preventable. Unless a section says otherwise, its test was run without the fix, and failed.

## A restoring depot's first map

History 17034 had a depot say `current` for 4.5 s without writes that a restoring depot held as their link came up. That grace existed because a replaced depot's clients write from its start, and those few writes took every other replica out of `current` for over a second.
The two demands conflict only if the depot has writes when its links come up. So the grace is gone, and an empty depot lets clients in once each listed peer is linked or has failed an attempt, or after 5 s. Its first map is then empty, and all its writes are live ones.

| option | outcome |
|---|---|
| No grace, and nothing else | It failed `ReplacementIT`. |
| Deliver the writes before the map, or date the map from the connection's start | The peer says `current` for just as long, and only the name of that time changes. Not built. |
| Queue the first writes in the replica, for up to 5 s | Built, in 45 lines. The simulator demands an answer to every write within 1 s, and failed it with "a write waited 5005 ms". A limit of 800 ms leaves little slack on links of 300 ms. |
| **Open the clients' port later** | No queue, and the wait is part of the start. `ReplacementIT` passed unchanged, in its one run. |

Writes that an empty depot takes while it is cut off, or before a depot that it does not list has dialled it, are a real backlog. Its peers are `catching-up` until those have crossed.
`BacklogDatesTest.theYoungWrites…` holds the first rule, and was not run on the old code. An earlier form of `ReplacementTest.clientsWrite…`, which wrote without waiting, failed three runs of three.

## Dates that go back

[A later date ends a target](dated-targets.md). A depot that has lost its entry, and whose clock is behind, dates its new run before its dead one. The guard was that the holder must be in reach, but a dead run seems so for 10 s.

Dates cannot order two runs, but time can: a run that was alive after a target was announced is that target's run, or a later one. So each date now travels with an upper bound on how long ago its run was alive, and each target with a lower bound on its age.
Both come from steady clocks and the heartbeats' echoes, so a delay on the way only makes them more cautious. A date that is passed on is told again every 5 s while its run lives. A full mesh passes none on.

| option | why it lost |
|---|---|
| Let no date end a target that is under 20 s old. | News of a death takes longer than that in a long chain. |
| Have each run list the earlier runs that it has heard of. | It is exact too, but changes the signed entry, and the run's id must be flooded when only one train knows it. |

The test of reach stays, because a relay that was frozen understates ages. `BacklogDatesTest.aDeadRunThatStillSeems…` is the test.

## A removed user at a grant's holder

The holder's users come as a list beside the writes, so `wait_for` could pass first. Asking the depot at each `wait_for` would fail in a tunnel. So the depot now sends no slice, and ends no snapshot, until the holder has saved a list that is as new. Reads and feeds get the same order.
The cost is a round trip for each change to the holder's users, and a depot that cannot read its users sends its holders nothing. `GrantTest.aRemovedUser…` has both ways.

## After a narrowed grant

Feeds leave out the placeholders that take the ticks of forbidden writes.

The status was wrong by accident. The discarded store lay beside a log whose withdrawn tags would never be held, so `salvage_waiting` was true until the next restart. It was then false, while the only copy of the forbidden writes was still in `outbox/`.
It is now true for exactly as long as those files exist, so `--until-synced` fails until an operator has dealt with them. `ContractorTest` has both.

## A thief opens another train's clock

See [S1](bugs/S1-forged-snapshot-erases-unsent-writes.md#with-a-whole-roster). Refusing every such id from a certificate that states a role was the alternative. But a fleet that turns TLS on as it upgrades has such certificates and honest old clocks, and would need `--trust` for each train.

## Not fixed: a file outside a grant

An altered holder that knows a file's hash, root and size can fetch it. That is still preventable. These cures were worked through by reasoning, and none was built.

| cure | what goes wrong |
|---|---|
| Serve only a file that a granted record refers to. | The holder writes such a record. It gains only evidence. |
| Count only others' references, and files whose bytes the holder supplied. | An honest holder that reads a record and puts it back becomes the writer of its reference, and loses the photo. Two holders can also write references for each other. |
| Decline a holder's write whose reference the depot cannot find within the grant. | A record that is put back in a tunnel, while the office replaces its photo, would stop all of that holder's uploads. |
| Have each depot remember what a holder could once read, or give the holder signed tickets. | Replacing that depot, or that holder, takes its files away for good. |
| As a holder's write is admitted, record in a replicated system collection that its reference was within the grant, or that the holder has shown the bytes. | This is the one that should work. It needs a search before each admission, a new collection that exports and feeds hide, and its reclaiming. |

## Not changed: a stranded train's `unsent_writes`

It stays above 0 if the depots have lost the train's own settled writes. That is true, since this disk has their only copy, and a 0 would be [L13](bugs/L13-unsent-is-zero-beside-an-emptied-peer.md) again. The wait now says that they stay unsent, and to export first.
Making their parcels again from the log works only until it is repacked, which joins own writes with sparse blocks.

There is no `runs.unmerged` in the status. Only a full replica that reads runs in place has unmerged ones, and none does, so it could only be a constant.
