# N966. A tablet says `saved` of an edit that is lost

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

The train that had saved an edit got a new disk. At the depot the edit stayed `saved` for ever, and held up its record.

## Cause

The tablet believed only a replica of the same name, and a depot did not say what it had given up.

## Mend

`/v1/deliveries` says `given_up`, and that makes the edit `uncertain`. A depot takes 20 s to be sure. The test is in `offline-names.test.ts`, and the options and costs are in [the decision](../tablet-names.md).
