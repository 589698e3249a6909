# S35. A contractor fetches a file from outside its grant

Status: open

Found by: the author of grants.

Scripts: `contractor-fetches-a-file-outside-its-grant`

## How it showed

A holder that knows a file's hash, root and size stores that reference in a record of its own, and reads the file. It need not alter the program, as we had thought. The script starts the replica offline without its certificate, makes the write, and puts the certificate back.

## Cause

Only the holder's own replica checks a reference (`ReferenceRights`). A depot sends any file that a member names.

## What is left

All of it. It can be prevented, and [the journal](../wrong-answers.md#not-fixed-a-file-outside-a-grant) compares five cures. A holder learns such a reference only from outside Tideline, or from a wider grant that it once had.
