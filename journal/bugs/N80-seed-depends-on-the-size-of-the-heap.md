# N80. A seed unfolds differently on another computer

Status: mended

Found by: a model testing d8a37b6d.

Scripts: none

## How it showed

`--damage` seed 730000001404 failed in one JVM and passed in another.

## Cause

A depot gives an uploading train a share of its heap as credit. On a heap below about 2.2 GB that number is smaller, and so the bytes on simulated links differ. The seed fails on d8a37b6d with `-Xmx2g`.

The first guess was an order that depends on identity hashes, since the failing JVM also had another collector and compiler. Three other schemes of identity hash gave the same fingerprint, and so did that collector and compiler.

## Mend

`Host` gives the size of the heap, and every simulated machine has 4 GB. The store's own shares still follow the real heap, so replay a `--store` seed with the same `-Xmx`.

## Test

`ReplayTest` compares fingerprints with those of another process that has 256 MB.

## Cost

None.
