# N780. In a fleet with users, a train refuses to import its own salvage

Status: mended

Found by: a model that followed the runbook on a real train, with a write that a user had made. No release had the bug.

Regression scripts: `salvaged-users-stop-a-trains-import`

## How it shows

A train loses its log, its outbox and its store's list in a tunnel. `tideline salvage` prints all that the train lacks, and that includes the lines of `_users`, which came from a depot. `tideline import` then fails at its first batch with "Users and roles are changed only at depots", and depots refuse the file because they did not print it. The train stays `restoring`.

Nothing is lost. Once the lines of `_users` are taken out, the import works, and each write keeps its `written_by`.

## The fix

A salvaged line of `_users` whose original the replica holds again is left out before the rights are checked. One whose original has not come back is still refused at a train, so let it catch up first. The script failed before this change and passes with it.
