# N987. The mirror cannot refill a table that was renamed

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

It exited at every start, because a relation already existed.

## Cause

The primary key's name came from the collection's alone, and a renamed table keeps its key.

## Mend

That name now has a random suffix. `PostgresMirrorIT.aRenamedTableIsFilledAgain` shows it.
