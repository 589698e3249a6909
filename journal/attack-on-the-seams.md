# An attack on where the mends meet

Attacked at 897b68f with real processes, where the day's mends meet. Six findings; four were mended, and their scripts then passed.

- **C27, a regression, mended.** After one failed compaction on a nearly full disk, a flush waited for ever for a round that RocksDB only retried, and digests hung behind it. `flush-waits-for-a-compaction-that-has-no-room` passed at 0b2edc2 and failed at 897b68f. With the mend it passed five times of five, of which four reached the case ("retries" above 0).
- **S1 with neighbours, lost writes, mended.** A train with `--neighbour` still cut its log before it had copied an overtaken clock's writes, and 20 of 20 never reached the depot. `neighbourly-train-cuts-its-log-before-the-copies`.
- **S1 with `wait_for=peer`, mended.** It answered 200 once the copies were logged, while no peer had the write. `wait-for-peer-passes-on-a-forged-tag`.
- **L1 with W2, mended.** `--until-synced` passed on the strength of a depot that had said that its store was damaged, though nine records could be read only here. `synced-beside-a-damaged-store`, and `HandoverTest.aFellowWhoseStoreIsDamaged…`, which failed with the guard taken out.

These held, in one run each at 897b68f:

- A rolling upgrade from 0b2edc2, back, and up again (five rounds, by clean stops and by kills), of two depots and two trains under light load. All 6,802 saved writes were on every replica, and no writer was denied its own last record.
- An overtaken clock's copies reach a depot of 0b2edc2, and that release opens the train's folder afterwards.

Only read, and nothing found: `own-puts` and idempotency keys with restoring, salvage and copies; `accept-loss` with salvage; the links' memory and the permit with rule 5's claims and the handover. Trial turns were not looked at.

## Still open

- W2 with rule 2, medium to high, run: `store-is-given-up-where-restoring-cannot-end` (modes `train` and `depot`; `control` passes). While one of two depots is down, a replica that meets one bad block gives up its store, gets every record back, and then gives 503 for all of them until that depot returns or is retired, or an operator runs `accept-loss`. Nothing is lost. Mend: if its log is cut, give up the store only when restoring can end.
- S1 with a full disk, medium, run: `no-room-for-the-copies` (`control` passes; needs root). A train whose disk cannot hold all the copies gives 507 for good, and its depot has 280 of 776 records. By reading, a restart then loses the rest. Mend: count confirmations of the copies, and of the originals that have been copied.
- C7 with the account of gaps, low, only read, no script: on a full disk a new claim cannot be saved, so a restart forgets it. A replica that has learnt that its disk is old could then answer in a tunnel. For a claim of its own writes, deleting `memo` would do, as a copied folder does already.
- L2 and an upgrade, low, only read, no script: a folder in which an older release left `salvage/` with lost writes starts as `restoring` under this build, and may need `accept-loss`. The changelog says so.
