# N914. A replica that goes on logs `handed over`

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A widening train logged `handed over: another disk has every write`, and then took more writes. The runbook makes that line the test for wiping a disk. A replica that gave up its store after a fork logged it too.

## Cause

A restart inside the process shared its closing code with a real stop.

## Mend

It still hands over what it can before such a restart, but logs neither verdict. `ScopeChangeTest` reads the log of a widening and of a stop.
