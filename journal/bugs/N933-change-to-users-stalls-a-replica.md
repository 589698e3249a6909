# N933. Any change to users stalls a replica that has wide users

Status: mended

Found by: a model tester, on df9984c0.

Scripts: none

## How it showed

A user with 16 roles of 256 ranges had 200 idle feeds. When an admin issued a token to somebody else, another client's write took 13 to 48 s.

## Cause

Each stream checks its rights again after any change to users, and `RangeSet.contains` compared every range with every other.

## Mend

Both lists are sorted, so `contains` walks them together. So does `intersect`, which had the same fault.

## Test

`RangeSetTest.largeSetsAreComparedInOnePass`.

## Cost

None.
