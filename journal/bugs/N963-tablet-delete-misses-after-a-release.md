# N963. A tablet's delete removes nothing after a release

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A train lost a put and the delete that followed it. The user released both, and the record stood everywhere.

## Cause

The delete named the put by the tag that the copy had shown, and the release gave the put another.

## Mend

Naming one tag of an edit names all its tags. The test is in `offline-names.test.ts`, and the options and costs are in [the decision](../tablet-names.md).
