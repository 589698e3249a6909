# N942. A passing read error leaves a hole in a backup

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

One read of a sound file failed during `backup --overwrite`. The command printed a warning, exited with 0, and replaced the last good backup with one that lacked a chunk.

## Cause

The replica read each chunk once, and wrote a mark for any failure. That mark was meant to keep one lost chunk from stopping every backup.

## Mend

A refused read is now tried again, and `FileSaver` takes a chunk that stays bad from a peer. If nobody supplies it, the backup breaks off, so the command and both clients fail and the old file stays. Before it begins, a backup has known damage repaired, and otherwise answers 503 with the file's name, since an answer that breaks off cannot say why. The command also refuses the hole of a replica of 0.5.0. A restore warns of one, and keeps chunks whose list of hashes is missing, since they may give it back.

The cost is that one file which is lost for good stops scheduled backups until somebody acts. `--allow-damaged-files` then saves the rest. At first `--allow-partial` was the only way, and a model tester saw that a scheduled job with that flag would also replace its good backup with a restoring replica's. A warning with exit code 0 was the old choice, and nobody reads it.

Tests: `FileCallsTest.aBackupBreaksOffAtAChunkThatNobodyCanSupply` and `aBackupRepairsWhatItCanAndIsThenWhole`. `aRottenChunkIsNeverSentAndIsReportedByTheStatusABackupAndVerify` used to expect the hole unasked, and now expects the refusal first.

## What is left

The Java and TypeScript clients do not notice the hole of a replica of 0.5.0.
