# L4. A lost end of the log goes unnoticed

Status: open

Scripts: `destroyed-log-end-gives-false-404`

## How it showed

A lost end of the log goes unnoticed. `destroyed-log-end-gives-false-404`
With the last sector zeroed or the file cut short, 24 and 57 of 79 confirmed writes vanish, and `verify` passes. Nothing outside that file says where it ended. 
Destroyed bytes that no peer had cannot be brought back, but the replica must know, and say so. Also, each commit rewrites a sector that holds earlier ones, so a torn sector can take confirmed writes with it.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
