# N938. The steps for a stranded train drop its photos

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

An only depot was restored from its backup while a scoped train on a slow link had a video to deliver. The train's status said to empty its folder as soon as its writes were at the depot. After the manual's four steps, no member had the video.

## Cause

The advice asked only about parcels. The operator had nothing else to wait for, because a delivery ends only when its write is settled, and a stranded train's writes never are. For the same reason, no more than 4,096 of its files could ever have been sent.

## Mend

A stranded train's status now has a second reason to keep its folder, until the depots hold every file that it has whole. Its deliveries end once the depot keeps all its parcels. That is as safe as settling: the wait for settling protects a file from reclaiming, and no depot reclaims while a member has parked writes.

The train also offers its cached files, as it already did to an only depot. Depots that have all lost a write may well have lost its file, which the train had rightly handed over before. That costs two questions for each cached file, and again after a depot's restart, but only while the train is stranded.

Test: `StrandedFilesTest`.

## What is left

A damaged file does not hold the advice back, since it might do so for ever. The status counts it.
