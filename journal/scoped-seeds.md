# Fresh seeds with scoped trains

Random fleets have scoped trains if their seed is a multiple of four. At 792b18f9 we ran those seeds from 730000 to about 732280, and 9 of 1,707 runs failed.

| kind of run | runs | failed |
|---|---|---|
| plain | 571 | 2 |
| `--damage` | 568 | 5 |
| `--files` | 568 | 2 |

Four of the nine pass now. We ran no new batch after the fixes.

## Fixed

### Unsettled writes were logged without their parcels

Plain seed 730104. `--files` seed 732136 had the same symptom and passes now, but we did not trace it.
A full train took its scope while a peer's blocks waited for the commit lane. The lane then saw a scoped replica, took the blocks for salvaged ones, and made parcels only of the train's own writes. If the depot had died, the train would have shown writes that it could not give back.

Now a peer's whole blocks keep their parcel, whatever the scope is by then. We could instead have made narrowing wait for an idle lane, but a busy train may never have one. `BecomingScopedTest` fails without the fix.

### A train that was stranded while it widened never said so

`--files` seed 730676. The last step of widening needs a depot's map with all that the train has logged, so the train linked again every 20 s. Each link told the depot again of its own lost writes, which undid `accept-loss` there. Only a current depot makes a train stranded, so neither ever told the operator what to do.

Now a train that has waited long does not link again while it is asking a current depot for its map anyway. `StrandedWideningTest` fails without the fix. It would be simpler always to ask and never to link again, but that changes every run that widens, and is left for later.
Any other new link still undoes `accept-loss`, until the train's folder is emptied.

### A train that was only slow said that it was stranded

`--damage` seed 732140 and plain seed 732016. The status told an operator to empty the folder of a healthy train.
Our first guess was that the train's cover kept passing the depot's last map. A script for that passed, and printing the lacking heads showed that they stood still.
A map leaves out a clock that a later one follows. A train that is far behind has yet to learn the later clock, so the depot seemed to lack the earlier one.

Now a train says `stranded` only if it knows every clock in the depot's map. `SlowCatchUpTest` fails without the fix. A stranded train that can log nothing, as on a full disk, may now say so only once it has room.

### No recovery within a minute under load

`--damage` seed 730744 and plain seed 732016. The source's small log overflowed during each snapshot, so the trains needed one after another until the load stopped. That is a documented limit, and [the audit now measures it](changed-tests/seeds.md#the-third-round).

## Three older seeds

These failed at e976db78, with scopes forced on.

- Plain seeds 81 and 90 never became current. A train's roll call waited for its depot, which had parked parcels. Both pass there with 09b2be5b applied, whose simulated operator runs `accept-loss` on the depot after it replaces a stranded train.
- In `--damage` seed 74 a full train never took its scope. Its only depot had a bad block, and a train rightly counts nothing as handed over to a damaged store. `BadBlocks` replaced a store only if a spare was ready, so that depot ran damaged to the end. That gap [is closed](damage-seeds.md).

## Two open seeds just beyond those of CI

Both have scoped trains, and fail at 792b18f9 and after these fixes. We traced neither, and each may be a lost write.

- `--counters` seed 164 ends with a sum of 54 where 55 is due.
- `--reverts` seed 176 ends with replicas that differ.
