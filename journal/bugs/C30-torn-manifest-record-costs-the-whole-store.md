# C30. A torn, unsynced MANIFEST record costs the whole store

Status: mended

Scripts: `torn-manifest-record-costs-the-whole-store`

## How it showed

A torn, unsynced MANIFEST record costs the whole store. `torn-manifest-record-costs-the-whole-store`. The state was built by hand; no real cut has produced it.

## Cause

RocksDB accepts a last record that is cut short, but not one that ends in zeros.

## Mend

`ManifestCheck.cutTornTail` cuts off a bad last record, and L20's check then makes sure that the log has what it named. `verify` changes nothing, and so still reports such a tail as damage.

## Test

`StoreDamageTest.aTornLastRecordOfTheManifestCostsOnlyItsFlush` failed without the mend. The script passes, also with `--control`.

## Attack

Reran the script, read `ManifestCheck`, and killed a train at random file calls. Nothing was found but what is under L20.

## Cost

None.
