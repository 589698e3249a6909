# N919. An increment from a tunnel changes an append-only record

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

The depot saved a signed record with `speed_limit: 40`. A train in a tunnel, which lacked it, took `$inc` of 100 and an `$addToSet` for the same id. Every replica then showed 140 and a longer list, with no conflict.

## Cause

A write that finds no record was only made unable to remove values. Increments and additions remove nothing, but a read adds them to the field's plain value.

## Mend

`AppendOnly` saves such an update as the plain values that it would leave, so they conflict like any others. Its history entry still has the operators, and the feed shows a patch. The last two rows of `UnheldRecordsTest` fail without this.

Refusing all updates would also have worked, but would break programs that create their records with one.

## What is left

A counter that was made before the rule, or by a replica of 0.5.0, is still a counter, and is added to a concurrent plain value.
