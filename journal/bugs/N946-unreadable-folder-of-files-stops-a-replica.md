# N946. An unreadable folder of files stops a replica

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

If the disk refused to open `files/`, every start failed, even on a replica that had never had a file.

## Cause

The folder was listed outside the guard that covers the listing of its subfolders. Making the folder was not guarded either, so a first start of 0.5.0 on a full disk could fail too.

## Mend

Both are guarded. Until the folder has been listed the count of files is incomplete, so the replica does not call its files handed over, and looks on the disk for each file that is asked for. It lists the folder again every minute. `tideline verify` reports an unreadable folder as a problem, and goes on.

Test: `FileCallsTest.aReplicaStartsAndSavesRecordsThoughItsWholeFolderOfFilesIsUnreadable`.

## What is left

What a crash has left of an upload stays until a start that can list the folder.
