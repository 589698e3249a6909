# N23. An only depot that is replaced during an upgrade stays empty

Status: mended

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

With TLS, an only depot that is replaced during an upgrade stays empty.

What it takes: TLS; an upgrade.

## Cause

A depot on a new disk demands signatures until it knows the feature level. An only depot learns the level only after it has caught up, and release 0.3.0 had signed for none of the writes that it needed.

## Mend

While a depot knows no level, it does not check a train that says that the fleet is mixed, if that train's certificate states no role. Release 0.3.0 issued only such certificates. A thief gains nothing, because such a certificate can already pass for a depot's until the level is known.

Taking the level from that train was rejected. A train that had missed the rise would then have opened the depot to every thief.

## Test

`FeatureLevelTest.anOnlyDepotThatIsReplacedDuringTheUpgrade…` failed without the fix.

## Cost

None.

## What is left

If every train has been given a certificate with a role before the only depot is replaced, the new depot needs `accept-loss --trust`.
