# N947. A scoped train refuses reads for a whole tunnel, though it has lost nothing

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A scoped train crashed in a tunnel, and the head of its oldest log segment was damaged. The store had flushed all of that segment, and the later ones were sound. Yet the train was `restoring` until it had a link, where a full train went on serving.

## Cause

A log that was set aside never gave back a sparse block, since nothing said which scope it had been cut for. So all that the store had not flushed counted as lost.

## Mend

A scoped train notes its scope in a file beside its log, which goes with the log when that is set aside. At a start, the sparse blocks are taken back if that scope includes the store's, less the rows of any range that has been dropped. We first took them back whole, and the simulator's audit of slices failed 10 of 300 seeds. Two of the next 2,000 failed it by an older path: a split slice that overlaps the log is cut, and then kept its rows from beside the scope without its mark. That cut now drops them too. `ScopeChangeTest` tries the same scope, a narrower one and a wider one.

The file `scope` would not do, since it describes the present log, and a log can lie in `salvage/` across a widening. The blocks are taken back only at the start, because the later path may put what it takes into the outbox, where a sparse block must never be.

Two scripted tests made a scoped train write blind by taking its store, which its old log now rebuilds. They also take that file, and check what they did before.

## What is left

Sparse blocks that follow a gap, and those of a log that 0.5.0 set aside, still come from a depot.
