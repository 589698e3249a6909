# The fields of versions 4 and 5, in a thief's hands

What does the largest, smallest or most repeated value of each field do, once it has been saved and passed on? For the earlier versions that question found [S15](bugs/S15-one-clock-defined-twice-parts-two-depots.md).
This page asks it of the messages that have come since. It was done by reading, except where a bug is named. `CodecFuzzTest` has a seed with each of them.

Every map has at most 450,000 heads, and every message 8 MiB. A link that repeats a costly message has the protocol's thread only in turns.

| message | bound | what outlasts the link |
|---|---|---|
| `MapAtHeartbeat`, `Overdue` | a map; taken only from a depot | A claim, which keeps the replica from `current`, and lapses with the revocation. A large one was S18. |
| `AbsentDepots` | as many names as a heartbeat has lags | Nothing. |
| `Fellows` | as many names as a membership; taken by a train from a depot, or by a depot that is restoring | Names by hearsay, which a depot drops when their teller is revoked. |
| `Awaiting` | 64 runs, which replace the last | Nothing. |
| `LetOff` | taken only from a depot, for a run that is awaited and not linked | That wait is over for good. A thief that passes for a depot can so end one early, and the revocation does not bring it back. |
| `StoreUnsound` | no fields | Nothing. |
| `CheckStore`, `StoreChecked` | no fields; one question for each name, one reading at a time, and no answer unasked | Nothing, once that reading has ended. Until it is revoked, a thief can keep one thread reading the store. |
| `FleetClock` | any time, clamped; taken only by a train, and not from a neighbour | The train stamps by it until its own depot next speaks. |
| `DiskDoubted` | any time, which is only compared | For that run, the sender's own word on a gap in the log. |
| `UploadsAwaited`, `UploadsDelivered` | 64 numbers, which replace the last | A depot remembers each for ten minutes, and at most 16,384. Beyond that, real askers wait once more. A parent can end its child's wait early, as it can by saying `current`. |
| `EarlierRun` | a time of at most a century; only from a depot | For that run, a depot that is restoring waits for all the others, as it would after a forged report. |
| `HoldReclaiming` | a map, and at most ten periods | Tombstones are kept that much longer, revoked or not. It costs only space. |
| `SalvageOffer`, `SalvageHeld` | a map each, one for each request. The blocks that follow are checked as any others | The set-aside log is marked as sent, as if the thief had been given its writes before the damage. |
| `ResumeHints` | a map | Nothing. It shapes only the sender's own snapshot. |
| `CompareWrites`, `ProbeWrites` | 2,048 writes, one question at a time, and only about the sender's own clocks | Nothing. |
| `WritesCompared` | only as an answer; 16 blocks, which are checked | The writer writes those copies under its own name, so they are one more way to forge ordinary writes. |
| `Fingerprints` | 200,000 heads | Nothing. The answer has at most 20,000 writes. |
| `Ancestors`, `Lacking` | 20,000 and 100 writes, which replace the last | Nothing but the writes that are then sent. A walk for each head was a part of [S20](bugs/S20-tangled-lineage-hangs-the-fleet.md). |
