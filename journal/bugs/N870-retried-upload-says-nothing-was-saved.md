# N870. A retried upload on a full disk says that nothing was saved

Status: mended

Found by: `audit/strict-history/run`, in seed 90039. No release had the bug.

Regression scripts: `retried-upload-on-a-full-disk-says-nothing-was-saved`

## How it showed

An upload with an idempotency key was saved, and the disk then filled. Its retry got 507 and "nothing was saved", where any other write gets its first tag. The answer did have `Tideline-Keys-Kept-Millis: 0`, but a person or a client that read only the text could send the file elsewhere.

## Cause

Only its bytes show that an upload is a copy, and the replica refused before it had read them.

## Fix

If an upload may be a copy and there is no room for it, the replica hashes its bytes without storing them. A copy of a saved upload gets its first tag, and any other gets the 507.

A retry can still be refused if it does not state its length, or if the disk fills or fails while it arrives. Every 5xx refusal of a key that the replica has seen now says that an earlier request may have been saved.
