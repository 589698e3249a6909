# C24. One quota error gives 507 until a restart

Status: open

Scripts: `passing-quota-error-refuses-writes-for-good`

## How it showed

One quota error gives 507 until a restart. `passing-quota-error-refuses-writes-for-good`. RocksDB stays stopped.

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
