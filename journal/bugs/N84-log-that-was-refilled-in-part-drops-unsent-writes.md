# N84. A log that was refilled in part drops unsent writes

Status: mended

Found by: a model, in the unreleased work that ends at f4bca686. Its test also failed on this code.

Scripts: none

## How it showed

A train's log was damaged, and the new log had room for only a part of the old one. The log later dropped 30 writes that no peer had. The store and the outbox still had them.

## Cause

Such a refill raises the cutoff above the writes that it did copy. `Confirmations` took all own writes below the cutoff for gone already, and so did not keep the log for them.

## Mend

Only settled writes below the cutoff count as gone.

## Test

`RefillOnAFullDiskTest`.

## Cost

Such a log is not truncated until a peer has confirmed those writes, as for any other unsent write.
