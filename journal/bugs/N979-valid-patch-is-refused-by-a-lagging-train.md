# N979. A valid patch is refused for good by a train that is behind

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A patch went after five seconds to a train that lacked its record, and got 422 for a required field.

## Cause

The tablet took every 409 and 422 as final.

## Mend

An edit that went early and gets 403, 409 or 422 is queued again, and then waits until a replica shows all that its user saw. The test is in `offline-names.test.ts`, and the options and costs are in [the decision](../tablet-names.md).
