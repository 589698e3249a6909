# N822. A staged transfer outlives a change of scope

Status: mended

Found by: the first random runs with changes of scope. No release had the bug.

## How it showed

A new train is restarted with other ranges in the middle of its first snapshot. Its store is empty, and so takes the new scope at once. The train then went on with the transfer that it had staged under the old scope.

The simulator's store calls that a violation. The real store refuses a snapshot whose header lacks some of its ranges, so one change only cost time. By our reading, two changes could lose records in silence: after a narrow scope and then the wide one again, the header fits, but slices and staged files from the time between have only the narrow ranges. We did not reproduce that.

## Fix

The name of a scoped train's spool has a checksum of its scope, and a start deletes any other spool. The store's staged files go with it. The server could have deleted the spool when it changes the scope, but the simulator would then have tested its own copy of that step.

`SlicesTest.aTransferThatBeganUnderAnotherScopeIsNotTakenUpAgain` fails without the fix.
