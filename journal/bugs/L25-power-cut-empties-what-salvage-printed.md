# L25. A power cut empties what `salvage` has printed

Status: mended

Found by: the tester of the operator's tools.

Scripts: none

## How it showed

The power was cut just after `tideline salvage DIR >saved.ndjson`. The file was then empty, but `accept-loss` asked no question, `import` saved nothing and exited with 0, and the runbook's last step removed the only copy of 20 writes.

## Cause

The command synced its mark that the writes were printed, and not its output.

## Mend

If standard output is a file, it and its folder are synced before the mark is made. Nothing can be known of a pipe's other end, so the runbook says to use a file.

## Test

`DiskFaultsIT.whatSalvageHasPrintedIntoAFile…` failed without the mend. It also failed on the mend's first form, in which the output had been closed before it was synced. The tester's script passes.

## Attack

`salvage` was later designed anew ([L29](L29-imported-salvage-undoes-a-later-write.md)), and two testers attacked it, but not with a power cut.
A later tester made real power cuts on ext4, in six runs with 3,001 stranded writes. 30 cuts during the print never left the mark, and six right after it left the mark and every line.
Cuts after `accept-loss`, in and after `import`, and after `salvage/` was removed lost nothing. A second import after a cut, which the runbook forbids, left conflicts of equal values.

## Cost

None.
