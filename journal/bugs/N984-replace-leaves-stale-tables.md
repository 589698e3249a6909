# N984. `--replace` leaves the old scope's rows

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

After `--replace` with fewer collections, the dropped collections' tables kept their rows for ever, beside a fresh `as_of`.

## Cause

The mirror emptied only the tables that its new scope covers.

## Mend

In the transaction that takes the scope over, `--replace` empties every listed table that no mirror covers. So one run with it also mends tables that 0.5.0 left behind. The tables are not dropped, because an office's views may depend on them. `PostgresMirrorIT.replacingAScopeEmptiesTheTablesThatOnlyItHad` shows it.
