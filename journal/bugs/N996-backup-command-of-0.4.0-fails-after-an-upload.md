# N996. The backup command of 0.4.0 fails after the first upload

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A scheduled `tideline backup` of 0.4.0 worked against an upgraded depot until a file was uploaded. It then exited with 1 and saved nothing, and the changelog had no step for that.

## Cause

A backup with files has format 4, and the old command checks each backup as it saves it.

## Mend

The changelog's upgrade steps say to upgrade the command before the first upload. No code changed, so there is no test. Giving the old command a backup without the files would turn a loud failure into a silent loss.
