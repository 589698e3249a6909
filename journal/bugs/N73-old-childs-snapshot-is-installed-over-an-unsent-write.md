# N73. An old child's snapshot is installed over an unsent write

Status: open

Scripts: none

## How it showed

A model that reviewed the changed tests found it. In a mixed fleet, a train installs the snapshot of a neighbour of link version 6 while it has an unsent write. A forged snapshot could erase that write.

## Cause

Below feature level 1, the install does not wait for the train's own writes to reach a depot. See S1.

## Mend

None was tried.

## Test

`OnlyCopiesTest.oldChildNamesUnsent` is expected to fail.
