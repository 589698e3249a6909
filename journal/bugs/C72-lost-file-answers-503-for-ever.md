# C72. A file that died with its author answers 503 for ever

Status: mended

## How it showed

A record reaches a depot before its file does, and the author's disk is then lost. Even after the author was retired, readers of the file were told to try again. This was open in f4bca686, and was never released.

## Cause

A replica answered 410 only for bytes that a depot had reclaimed. Nothing records that a file never arrived.

## Fix

Nothing needs to record it. The answer is 410 whenever every member says that it lacks the file, whatever the reason. It is still 503 while some member that is not retired is out of reach.

## Test

`FileCustodyTest.aFileThatDiedWithItsAuthorIsCalledGoneOnceTheAuthorIsRetired`.
