# N51. An id can fake a row in the commands' output

Status: mended

Found by: a model that tested d8a37b6d.

A newline or U+202E in an id or a field's name could start or reverse a row of `scan`, `query`, `conflicts` and `index list`. The text was cleaned only after the rows had been put together, when newlines had to be kept, and only of control characters.
`HumanText.oneLine` now cleans each id and name first, and Unicode's line separators and reordering characters are replaced everywhere. `--json` is unchanged.

`HumanTextTest.anIdCanNeitherStartARowNorReverseOne` shows it. The fix costs nothing.
