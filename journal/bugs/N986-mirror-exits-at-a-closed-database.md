# N986. A live mirror exits while its database takes no connections

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

After `ALLOW_CONNECTIONS false` for five seconds, the mirror had ended.

## Cause

SQLSTATE 55000 was not among the failures that may pass.

## Mend

It now is. `PostgresMirrorIT.aLiveMirrorOutlastsADatabaseThatTakesNoConnections` shows it.
