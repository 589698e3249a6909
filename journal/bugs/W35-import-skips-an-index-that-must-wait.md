# W35. `import` skips an index that could be defined later, and exits with 0

Status: mended

Scripts: none

## How it showed

The tester of the operator's tools found it by reading, and a stand-in for a replica showed it. If an index's line got 500, 503 or 507, the import said that it had skipped it, and exited with 0.

## Cause

Every refusal was taken for one that would be repeated, as that of a token which may not define indexes is.

## Mend

Such an answer stops the import at that line, as it would at a record, and `--skip` goes on from there.

## Test

`ImportCommandTest` failed for those three without the mend.

## Attack

On a file system that was really full, a tester's import exited with 1, and defined the index once there was room.

## Cost

None.
