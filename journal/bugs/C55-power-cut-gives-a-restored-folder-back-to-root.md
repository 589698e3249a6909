# C55. A power cut gives a restored folder back to root

Status: mended

Found by: the tester of the operator's tools.

Scripts: none

## How it showed

Root restored a backup into a folder of the service's user, and the power was cut a moment after the command had ended. The data was there, but belonged to root, so the service could not have opened it.

## Cause

`restore` changes the owners last, and did not sync that.

## Mend

Each file and folder is synced once it has its owner (`FileTrees.giveToOwnerOf`).

## Test

`DiskFaultsIT.whatRootHasRestoredStillBelongs…` failed without the mend.

## Attack

A restore into another user's folder with a `lost+found` gave every file over. No power was cut. The attacker saw that one of the command's two locks now ends a moment early, probably as its file is synced. No harm was shown, and that was not changed.
A restore that is cut short still leaves files of root's, and has to be run again in an empty folder.

## Cost

One fsync for each file of the restored folder.
