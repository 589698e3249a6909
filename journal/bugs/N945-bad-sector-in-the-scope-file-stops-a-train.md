# N945. A bad sector in the file `scope` stops a train

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

With one unreadable sector in that file, every start failed with `Input/output error`, and did not name the file. A file of zeros did no harm.

## Cause

`SavedScope.load` handled a wrong checksum, but let a refused read escape.

## Mend

It tries again, as for other files that a replica can do without, and then treats the file as damaged. The store gives the scope, and the start writes the file anew. `ScopeChangeTest` puts something unreadable in its place.
