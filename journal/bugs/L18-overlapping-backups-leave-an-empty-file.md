# L18. Two overlapping `backup --overwrite` commands leave an empty file

Status: mended

Scripts: `overlapping-backups-leave-an-empty-file`

## How it showed

Two overlapping `backup --overwrite` commands leave an empty file in place of the good one, and the first exits 0. `overlapping-backups-leave-an-empty-file`. Both use `FILE.partial`. Mend it with L15.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Each command writes under a name of its own, and holds a lock on that file. Without `--overwrite` it takes the final name by a link, which fails if another has just taken it. A partial file whose lock is free was left by a killed command, and the next one deletes it.

## Test

`OutputFileTest`. The script passes in both modes.
The tests of the first mend were run on the code from before it, and failed.

## Attack

The script was run again, and passed. The locks and the deleting of abandoned files were only read: the one race that was seen makes a command fail, and costs no good file.

A later attack: Four exports, and four backups, with `--overwrite` ran at once to one file. All succeeded, and left a file of the right size.

## Cost

None.
