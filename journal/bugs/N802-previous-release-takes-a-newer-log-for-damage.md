# N802. The previous release takes a newer log for damage

Status: mended

## How it showed

A model started release 0.4.0 on an upgraded folder whose log had a collection's rules. It called the unknown block damage, moved the log to `salvage/`, and then died. The newer build recovered everything.

## Cause

The folder's version must rise with any format inside it, and had stayed at 3. The count of migrations also shuts out 0.4.0, but that is read only after the log.

## Fix

The folder has version 4, which 0.4.0 refuses before it opens anything. `OldFoldersTest` checks that a folder of each release gets that version.
