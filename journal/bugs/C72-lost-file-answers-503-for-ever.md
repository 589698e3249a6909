# C72. A file that died with its author answers 503 for ever

Status: open

Found by: the author of files.

Scripts: `file-that-died-with-its-author-answers-503`

## How it showed

A record reaches a depot before its file does, and the author's disk is then lost. Even after the author is retired, readers of the file are told to try again.

## Cause

A replica answers 410 only for bytes that a depot has reclaimed. Nothing records that a file never arrived.

## What is left

All of it. Uploading the same bytes again, at any replica, ends it.
