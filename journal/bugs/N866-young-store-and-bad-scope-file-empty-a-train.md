# N866. A crash and a damaged file `scope` empty a young train

Status: open

Found by: a model tester, breaking the fix of N945.

Scripts: `young-store-and-bad-scope-file-empty-a-train`

## How it showed

A scoped train crashed before its store's first flush, which comes within about 70 s of its first catch-up, and its file `scope` was damaged. It then answered 503 until it had a depot. Nothing was lost.

## Cause

`ScopeChange.narrow` believes the store only if that has rows.

## Mend

None has been tried. The log's own `sparse-scope` could speak for it.
