# N862. A variable weakens the TLS that the mirror's URL demands

Status: mended

Found by: a model tester, breaking the fix of N999. No release had the bug.

## How it showed

With `ssl=true` in the URL and `PGSSLMODE=prefer`, the mirror logged in to a server that the authority had not signed for.

## Cause

We took the driver's rule that a URL overrules its defaults for enough. But `ssl` and `sslmode` are two properties, and the second wins wherever it comes from. The rule for `require` also saw only the variables.

## Mend

`PostgresAddress` merges the two sources itself, and applies both rules to the result. `PostgresAddressTest` shows it.
