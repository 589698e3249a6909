# N978. An edit that carries a photo's reference is refused

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A put of a whole form got 403, because somebody had replaced its photo. So did a copy of a reference that overtook its upload.

## Cause

A user may store a reference only while some record in their ranges has it.

## Mend

An edit waits for the upload that it refers to. After a 403, an edit goes again without the references that it left unchanged. Leaving them out at once would lose the photo of a put that undoes a delete. The test is in `offline-rights.test.ts`.
