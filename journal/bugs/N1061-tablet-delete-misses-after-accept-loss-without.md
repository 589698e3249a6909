# N1061. A tablet's delete removes nothing after `accept-loss --without`

Status: open

Found by: a model tester, on df9984c0 and after the fixes of N954 and N962.

Scripts: `write-at-an-absent-member-is-given-up`

## How it showed

A train's disk died after it had handed a write to a neighbour. The operator ran `accept-loss --without` that neighbour. A tablet's delete of the record then left the queue as delivered, and the record came back with the neighbour.

## Cause

`GivenUpWrites` gives up every missing write of the replica's own name once it is `current`, although its roll call was only waived.

## What is left

No fix has been tried. The replica should remember the members that it did without, and give up none of its own writes for a removal until each has linked or is retired.
