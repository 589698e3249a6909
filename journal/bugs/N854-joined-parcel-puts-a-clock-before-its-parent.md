# N854. A joined parcel puts a clock before its parent, and the link drops for ever

Status: mended

Found by: CI's fixed seed `--scopes 8` on c00c38e7, which other changes had made unfold differently. Scopes play no part. We did not check whether release 0.4.0 has it.

## How it showed

A depot's link to its hub dropped 69 times with `bad block: a clock opens before its parent's write`, and the replicas never converged.

## Cause

The depot offered parked parcels of two clocks. The packer joins consecutive parcels into one block if the later needs nothing new, and so could put a clock's writes after those of its successor. A receiver refuses such a block, and each new link sent the same one.

## Mend

The packer does not join writes to a run that opens a successor of theirs. `ParcelPackerTest.aClockIsNotJoined…` fails without that.
