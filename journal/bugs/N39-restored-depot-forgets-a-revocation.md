# N39. A restored depot lets a revoked train in

Status: mended

Found by: a model that tested d8a37b6d.

## How it showed

A depot learnt of a revocation over a link, was backed up, and was restored while cut off. The revoked train linked, read later records and delivered a delete.

## Cause

A backup did not hold `revoked.pem`.

## Fix

The backup's header carries the lists in a numbered field, and `restore` writes them before the store. Their signatures are checked at the start, like those of any list on disk.

Moving the lists into the memo, which backups already hold, was rejected. They are needed before the log is opened, the commands read `revoked.pem`, and the memo is rewritten every few seconds.

## Test

`RevocationTest.aRestoredDepotStillRefusesATrainThatOnlyAPeerHadToldItOf`.

## Cost

The header is longer, and its version is unchanged. An older backup has no lists, and no backup knows of a later revocation, so the `tls` folder should get the newest `revoked.pem` all the same.
