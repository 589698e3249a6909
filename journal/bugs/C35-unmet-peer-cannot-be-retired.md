# C35. No command ends a wiped depot's wait for an address at which nothing has ever answered

Status: open

Scripts: `unmet-peer-cannot-be-retired`

## How it showed

In an attack on the mends of [W5](W5-lone-depot-denies-records-after-losing-its-disk.md) and [W6](W6-empty-depot-founds-a-fleet-beside-the-data.md). A wiped depot lists a dead depot that it has never met. Its status said to retire that address, which the command refuses.

## Cause

A depot takes a train's word only once all its peers have answered or are retired. Retiring goes by name, and this depot knows only the address.

## Mend

The status now says to take the address out of its peers, which needs a restart. Retiring by address has not been tried.

## Test

None yet but its script.

## Attack

It was found by one.

## Cost

None yet.
