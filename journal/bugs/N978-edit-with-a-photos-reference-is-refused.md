# N978. An edit that carries a photo's reference is refused

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A put of a whole form got 403, because somebody had replaced its photo. So did a copy of a reference that overtook its upload.

## Cause

A user may store a reference only while some record in their ranges has it.

## Mend

An edit waits for the upload that it refers to. After a 403, an edit goes again without the references that it left unchanged. A reference that the user has since removed or replaced is not unchanged, so a put that undoes that is refused as before. Our first fix missed this, and a model tester lost a photo by it. The test is in `offline-rights.test.ts`.
