# N630. `accept-loss` gives up writes that wait in `salvage/`

Status: mended

Found by: a model that traced `--damage` seed 712792770260 on 7becd0a9. It was not shown on real processes.

## How it showed

A depot accepted a real loss, and also gave up six writes that a depot two links away had in its `salvage/`. That depot was waiting for a snapshot, and would have logged them ten seconds later. Meanwhile the first depot could answer without them, and free the writes that followed them.

The script for this case showed a worse one. A replica fetched writes for its command, and then abandoned its own `salvage/` before it had taken back the writes that could now follow. Only `tideline salvage` could then recover those.

## Cause

The command counted only the writes in logs. A write in a log that was set aside is logged only after the writes that it follows, and the command waited for neither step. We had first guessed that the writes were parked.

## Mend

- A replica with writes in `salvage/` catches up with the peer that asked it, takes back what can follow, and only then answers. A depot that is being filled also catches up before it passes the request on (`Gathering`).
- The answer says whether any writes are still waiting in a `salvage/`. If so, and the round brought new writes, the command gathers again, for at most three rounds (`Gatherings`). Catching up alone was our first attempt, and missed the writes that another branch brought during the round.
- The command takes back what it can from its own `salvage/` before it abandons it (`LossAcceptance`).

A replica stops waiting for a peer that delivers nothing for 20 s, or for a `salvage/` that is stuck as long. A level depot without a `salvage/` passes the request on at once, even if it lags.

## Test

`LossBehindARefillTest` has the cases. With this change and N540's applied to 7becd0a9, and the new flag of `Standing` left off the wire, the seed has the same history up to the command, and passes.

## Cost

`Gathered`, which no release has sent, has one more flag. The command now waits for any depot in reach that is being filled, which can take as long as a snapshot.
