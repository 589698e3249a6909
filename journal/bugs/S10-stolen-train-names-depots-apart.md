# S10. A thief splits the depots of a fleet that has no `--fleet`

Status: mended

Scripts: `stolen-train-names-depots-apart`

## How it showed

In a fleet with certificates and no `--fleet`, a stolen train told two depots two different names for the fleet. Each saved the one that it was told, and they refused each other from then on.

## Cause

`Membership.plus` adopts a peer's name for the fleet, and names that differ override a certificate.

## Mend

On a link with a certificate, a replica goes by its own `--fleet` alone. It adopts no name, and forgets one that an earlier release had saved. Links without certificates are as before: there anybody may claim anything.

## Test

`SecurityTest.aMemberCannotGiveADepotANameThatPartsItFromItsFellows`, which failed without the mend, and `namesThatOperatorsGaveKeepOneAuthoritysFleetsApart` for what must not change. The script passes, also with `--control`.

## Attack

The script was run again, and passed, and by reading a thief has no other way to name a depot. The cost deserves a warning before an upgrade: if two fleets share an authority, and only their depots have `--fleet`, trains that meet as neighbours can now merge their data. That was only read.

## Cost

If two fleets share one authority and differ only by `--fleet`, a member that lacks the flag is now let into both. Before, it kept to the first that it met.
