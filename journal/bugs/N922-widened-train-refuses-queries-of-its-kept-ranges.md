# N922. A widened train refuses queries of the ranges that it kept

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A train was restarted in a tunnel with a wider scope. It served its old ranges by id and by prefix, but answered 503 to every query of their collection, and to every read with `within=scope`.

## Cause

`ScopeCheck.narrow` cut the read down to the wanted scope, and required all of that to be held.

## Mend

It first tries the part that is held. A query that stays within that part is answered, and `within=scope` covers that part, as `Tideline-Scope` says. With `wait_for=current` it still covers the whole new scope. The column `KEPT_WHILE_OTHERS_ARE_ADDED` of `UnheldRecordsTest` fails without this.

The first version also narrowed reads during the refill. A tester found that a feed which was opened then stayed narrow for good, since no restart follows the refill. So only the first step narrows, and the table has a row for that.
