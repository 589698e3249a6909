# L15. `export FILE` renames without syncing

Status: mended

Scripts: `export-is-renamed-before-it-is-on-disk`

## How it showed

`export FILE` renames without syncing, so a power cut can leave an empty file in place of the last good one. `export-is-renamed-before-it-is-on-disk`

## Cause

As above, from reading the source at 0b2edc2.

## Mend

`OutputFile` syncs the file before it takes its name, and the folder afterwards, for exports as for backups.

## Test

`CommandLineIT.anExportIsOnDiskBeforeItTakesItsName`. The script passes.
The tests of the first mend were run on the code from before it, and failed.

## Attack

The order of the syncs was only read, and no power was cut. Exports to a symbolic link and into a missing folder behaved soundly. A file's name of 240 characters is refused, since the temporary name is longer.

A later attack: An export or a backup with `--overwrite` kept the good file when the replica was killed or stopped half-way, or the output could not grow. No power was cut. The script passes with `control`.

## Cost

Two syncs for each export.
