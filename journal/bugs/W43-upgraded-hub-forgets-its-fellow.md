# W43. A hub that is upgraded from 0.1.0 while it is cut off forgets that it has a fellow

Status: mended

Scripts: `upgraded-hub-forgets-that-it-has-a-fellow`

Found by: the tester of the operator's tools.

## How it showed

Of two depots of 0.1.0, only one dialled. Their link was down when the other was upgraded. It said `current`, passed `--until-synced` on a train's word, and let a wiped train deny a write of its own that the fellow held (D48, B19).

## Cause

That release saves no names of the depots that have called it. So the hub took itself for the fleet's only depot.

## Mend

Its `memo` does have a hash of each depot's settings. If there are several, a depot that lists no peer starts with a fellow called `unnamed-depot` (`KnownDepots.UNNAMED`), and so says `offline`.
That lasts across restarts, until a depot that is not restoring links, or an operator retires that name, as the status says. Trains are not told the name.

## Test

`OfflineTest.andThatItHadOneUnderTheFirstReleaseUntilAnyLinks` and `orAnOperatorRetiresIt` failed on every seed without the mend. `aLoneDepotOfTheFirstReleaseNeedsNothing` is for the opposite fault.

## Attack

At first any depot ended the wait. A tester linked an empty one, and a wiped train again denied its own write. `OfflineTest.thatIsNotRestoring` failed on every seed before that was mended.

## Cost

The hashes also count depots that are gone, and a depot's own former address or peers. So a lone depot of 0.1.0 with such a past says `offline` after its upgrade, until `tideline fleet --retire unnamed-depot`. Nothing in its folder tells the two apart.
That command is also needed if all its fellows have lost their disks before they link again.
