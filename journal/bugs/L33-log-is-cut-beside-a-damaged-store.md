# L33. The log is cut beside a store that is known to be damaged

Status: mended

Found by: the tester of the core.

Scripts: `log-is-cut-beside-a-damaged-store`

## How it showed

A train uploaded its records, and was wiped as the runbook has it. The depot then found a bad block among them, and said `store_damaged`. Its log still had them all, and it would have mended itself once its other train was back. But the retention passed first, it cut those segments, and nine records were gone.

## Cause

A segment could go once the store had flushed it, whether or not the store could still be read.

## Mend

No segment goes while the store is known to be damaged, or is refusing a read, whether for its age or for room (`LogMaintenance.mayEverDrop`).

## Test

`StoreReplacementTest.noneOfTheLogIsCutBesideADamagedStore` failed without the mend. The script passes.

## Attack

A tester ran the script with restarts too, and let the disk fill in four runs. All converged within 14 s of healing.

## Cost

Until such a store is replaced, the log grows beyond its retention and its size. That is seconds if a sound peer is linked. A depot that nothing can refill fills its disk in the end, and then gives 507 until [an operator gives the store up](../../docs/disk-faults.md#data-goes-bad).
