# N628. `accept-loss` does not wait for a restarted depot's trains

Status: partly mended

Found by: a model that tried to break N622's fix, on real processes with TLS.

## How it showed

A train was uploading the only copies of some writes to the second depot, and `accept-loss` on the first was waiting for them. The second depot restarted. The first then said `current`, and answered 404 for those writes for 15 s, until they arrived. None was lost.

The tester also saw a delay. In a mixed fleet, a depot that held everything stayed `restoring` until another depot had been refilled from one of an earlier build.

## Cause

The restarted depot is asked afresh before its train has linked again, and so answers at once. For the delay, a depot awaits all that an earlier build has announced, although the asker holds it. Since N630 the command waits for any depot that is being filled, so a later tester saw the delay among upgraded depots too.

## Mend

The command [hears from every possible holder](../hearing-every-holder.md) by name, and asks again until it has. The delay remains: it still waits for any depot in reach that is being filled.

## Test

`LossBeyondTheLinksTest.andThoughTheOtherDepotRestartsAndItsTrainLinksSecondsLater` failed before. The delay has no test.
