# N973. One large file stops a tablet's later photos

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

nginx refused a video of 20 MiB. The tablet sent it again every two seconds, and later photos had no turn.

## Cause

A proxy's answer counts as no answer, and each round began with the oldest edit.

## Mend

Each unanswered edit backs off alone, up to a minute, and goes after the others. The manual's limit for nginx now allows for files. The test is in `offline-turns.test.ts`.

## What is left

The video stays `sent`, since a proxy's refusal does not prove that nothing was saved.
