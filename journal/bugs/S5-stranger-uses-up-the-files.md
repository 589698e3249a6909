# S5. A stranger with no token uses up a replica's descriptors, and it exits

Status: open

Scripts: `stranger-uses-up-the-files`

## How it showed

A stranger with no token uses up a replica's descriptors, and it exits. `stranger-uses-up-the-files`
`HttpService.serve` stops counting a connection that `hangUp` keeps for 10 s. Shown with limits of 8,192 and 20,000. Trap: counting them without evicting them locks honest clients out.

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
