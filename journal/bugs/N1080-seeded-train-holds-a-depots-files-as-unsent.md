# N1080. A seeded train holds a depot's files as unsent

Status: mended

Found by: a model's review of the design, on df9984c0.

## How it showed

By reading. A train that was seeded from a depot's backup had every file as unsent. Those ignored `--file-cache`, delayed a clean stop, and were uploaded again if they had been reclaimed since.

## Cause

A restore made every whole file unsent, which is right for a replica's own backup, since the fleet may have lost the other copies.

## Mend

A backup now says of each file whether the depots had taken it over, in a field that 0.5.0 skips. A restore under another name makes those `.kept`, and leaves the mark `files/seeded`. A train with that mark turns them into cached files one at a time, and a depot keeps them.

The restore cannot decide, because it does not know the new replica's role. Skipping the files, or restoring them as cached, would lose them on a new depot that is the fleet's last hope. Cached files are also all listed in memory, and a depot can have millions.

Test: `FileCallsTest.aTrainThatIsSeededFromADepotsBackupCachesItsFilesAndANewDepotKeepsThem`.

## What is left

The files of a backup that 0.5.0 made are still restored as unsent.
