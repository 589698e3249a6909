# N989. An export with a large merged set cannot be imported

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

Two replicas each added 0.6 MB to one set while they were apart. The export's field was then over 1 MiB, and the import stopped there with exit code 2.

## Cause

A record was cut only between its fields, and no write may have a body of over 1 MiB.

## Mend

`ImportParts` puts as many members as fit, and adds the rest with `$addToSet` in the same batch. It does so only for an array that is sorted and has no repeats, as a set is. `ImportAtReplicaTest` also tries one that is not.

## What is left

The additions must fit `set_bytes`, so a set of over about 1.9 MiB cannot be made by any writes at one replica. Such a record is named and left out, and the others are imported.
