# N782. The manual's steps leave a stranded train restoring

Status: mended

Found by: a model that followed the manual on real processes. No release had the bug.

Regression scripts: `stranded-train-stays-restoring-after-the-manuals-steps`

## How it showed

A fleet has one depot and one scoped train, and the depot loses its disk. The train writes once more, which the depot parks, and says that it is stranded. The operator gives it an empty folder, and runs `tideline accept-loss` on the depot.

The command succeeds, but the write stays parked, since another writer made it. The train's roll call waits for that write, so the train stays `restoring`.

## Fix

The write needs a new tag, because an earlier one of its clock is lost, and that takes `accept-loss --force`. The manual and the status now name that command.
