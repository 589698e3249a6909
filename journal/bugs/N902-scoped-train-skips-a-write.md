# N902. A scoped train never hands over a write that it skipped

Status: mended

Found by: a model tester, on real processes of df9984c0.

## How it showed

At a depot that was behind, one write stayed on the train alone for 24 s, with 2,409 later ones parked at the depot.

## Cause

The same skip as in [N901](N901-busy-train-skips-writes.md) and [N852](N852-parcels-overtake-earlier-writes.md). A scoped train sends its parcels once a second, so a busy one never went back to the front.

## Mend

N852's mend, which `ParcelOrderTest` covers. The tester's script passes with it.
