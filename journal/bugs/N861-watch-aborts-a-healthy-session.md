# N861. The mirror aborts every slow statement under `SET ROLE`

Status: mended

Found by: a model tester, breaking the fix of N985. No release had the bug.

## How it showed

With a login that takes another role, each statement of over 15 s was aborted in a healthy database, and begun again for ever.

## Cause

`SessionWatch` named its session by `pg_stat_activity`, which hides the start time from such a role. The name was null, and so never found.

## Mend

The session holds an advisory lock on a random key, and the second connection asks whether that is free. Any role may do so. `PostgresMirrorIT.aSlowStatementIsLeftAloneEvenIfItsRoleMayNotListSessions` shows it.
