# N949. A user cannot take a photo back out of a list

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

Ann kept a photo's reference in an array of her own record, which keeps its bytes. Copying it back to a field, which is the only way to read it, got 403.

## Cause

`ReferenceRights` looked only at top-level values, both in what a user wrote and in the records that it searched.

## Mend

`NestedReferences` finds references at any depth, and both sides use it. One without the other would let a user plant a reference in an array, and then lift it. `FileRightsTest` has both. It used to expect 200 for planting another's reference in an array, and now expects 403. A tester then got 500 for a name with half a surrogate pair, which the library's parser of bytes refuses, so the value is parsed as characters.

A user's write now costs a search for `sha256:` in each array and object. A user must move a reference into a list before the file is replaced, or in the same write.

## What is left

A nested reference that a user stored on 0.5.0 was never checked, and now counts as proof. To store one, that user had to know the file's hash, size and root.
