# What the mends cost

Against `0b2edc2`. Each [bug's file](bugs) has its own cost in full. A cost is no reason to undo a mend.

## Speed

The two commits ran alternately, three times each, on a quiet 32-core AMD EPYC virtual machine, with `--seed 1 --no-digest`. The mended one is `8a7b10a9`, which has every mend, but for the storm it is the earlier `3b900348`.

| `bin/tideline bench` | figure | `0b2edc2` | mended |
|---|---|---|---|
| `catch-up`, ten minutes out | seconds to current | 6.36, 6.38, 6.61 | 7.02, 7.77, 6.79 |
| | seconds until its own writes are safe | 0.58, 0.63, 0.47 | 0.79, 0.69, 0.67 |
| | its clients' write p99, ms | 24.8, 25.1, 26.5 | 39.6, 46.1, 41.7 |
| `local-writes --seconds 6` | thousand writes a second, singly | 29.2, 28.1, 28.7 | 24.1, 21.6, 25.4 |
| | thousand writes a second, in batches | 312, 287, 287 | 263, 255, 306 |
| `storm --trains 39`, with a tenth of the writes and 100 handshakes | seconds to current | 18.3, 10.2, 13.2 | 15.6, 15.4, 15.1 |
| | the depot's CPU-seconds | 27.9, 19.1, 21.9 | 31.6, 29.4, 29.0 |
| | the depot's peak memory, MB | 1,042, 672, 1,003 | 1,984, 1,648, 1,717 |

By the medians, a catch-up takes 10% longer, single writes are 16% slower, and batches 8% slower. The storm takes 17% longer, and its depot 1.3 times the CPU and 1.7 times the memory. The ranges overlap for batches and for the storm's time, so three runs do not settle those two.
The host was busy during the first storm of `0b2edc2`, and no link was capped. The likely causes, which were not measured apart, are the second fsync of L4 and the blocks that C35 sends in parts.

An index now reads each block by a system call (W40), which none of these runs measures.

## Availability

| who waits, or is refused | bugs |
|---|---|
| A restoring replica gives 503 to most reads and to all conditions, unless they allow a partial answer. | L6 |
| After a crash, four indexes replay the log at once where eight did, and only one with a heap under 1 GB. Their queries wait for that. | C40, C44 |
| A new fleet needs `--new-fleet`. A lone depot on a new, restored or moved folder waits for a sound train, or for `accept-loss`. | W5, W6, W16 |
| The survivor of two depots says `offline`, as do its trains, and a new train there stays `restoring`, until the other is back or retired. | W4, W7 |
| A depot that dies while it sends a backlog which nobody else has keeps its takers `catching-up`, until it is back or retired. | W3 |
| A replica that has lost a write of its own stays `restoring` until an operator comes. Writes behind a gap of which nothing is known wait until a train has met all its depots, or any other replica every writer. | L2, W14 |
| A stolen train can keep a peer `restoring` until it is revoked, and so any replica that restores beside its depot. | W8, W22 |
| A replica that is restoring waits for the slowest upload at its depots, and for the writes of its neighbours. A depot, or a train with neighbours, takes 2.5 s longer in any case. | W22 |
| A depot that restarts while it is owed another's backlog ends any retirement of that one which it had not heard of. | W44 |
| A follower whose upload is late sends its depot a map each second, and that depot says `catching-up` meanwhile. | W22 |
| A train that has had a depot is never `current` without one, even if it lists no peer. So `wait_for=current` times out on a copy of its folder that is opened for reading. | W57 |
| A train that lists no depot, and crashes while its neighbour is linked, no longer defends its undelivered writes against a forged snapshot. | S1 |
| A tombstone whose value never comes is never reclaimed. | W59 |
| While a depot restores, the trains of those that stream with it say `catching-up`. | W42 |
| A lone depot of 0.1.0 that once had a fellow, or other settings, says `offline` after its upgrade until one command is run. | W43 |
| The first upload after a tunnel waits for a save of `memo`, for up to 30 s. | W28 |
| A depot on a new or restored disk stays `restoring` until every other depot is back, retired or revoked. A hub also waits until every address that it lists answers. | W24 |
| A replica that has lost its disk waits for the uploads under way at any depot in reach, and 6 s a link more. It waits for a train that announced writes to it and left, until that is back or retired. | W22 |
| Names that were retired at a depot which is later revoked must be retired again, unless its fellows list it as a peer. | S17 |
| While a depot's disk is full and its memory for frames is too, trains on weak links are cut in mid-message, and dial again. | C37 |
| A clean stop takes up to 15 s. `--until-synced` never passes on a lone depot with no train. | L1, L16 |
| A train that brings skipped writes across a partition of over 25 s, or can reach only a depot that is behind its log for that long, costs every replica on that side a snapshot. | L12 |
| A fellow's snapshot over a thin link can take twice as long, while trains with only copies take turns. One over a fast link loses up to 30 s to a train's trial. | L12 |
| A fellow that takes over 30 s to begin a snapshot can lose its place to a train. | C50 |
| After a link that ended with writes unacknowledged, confirmations wait for one more round trip. | S1, L17 |
| A replica whose tags a peer holds and cannot show confirms nothing until it has that peer's backlog. After a log is set aside, restoring also waits for one read of each unsent write. | S1 |
| A depot fetches the reports of the depots that it has no link to afresh at each revocation, and at each start after one. | S24 |
| A thief that is shut out only by replacing the authority is waited for until it is retired. | W27 |
| After the loss of both store and `memo`, restoring waits for up to 200,000 reads. If forged tags meet a damaged log, clients wait for one pass over the store. | S1 |
| While some stamp is far ahead, a `latest` write to a damaged record gets 503. | W13 |
| A heavy request has up to 32 MB of reading done twice. One that replaces over four million values holds up other writes for seconds, and its collections' indexes are built again. | C26, C28 |
| A `$regex` with alternatives, and a class or `(?`, has more steps, and may be slower or pass `regex_size`. | W25 |
| A commit with an `Idempotency-Key` takes a second fsync. | W11 |
| A depot makes a TLS handshake with each of its peers every 30 s, though they are linked. | W17 |
| A commit with an `Idempotency-Key` first syncs two more files, at the same time. The first after a start also copies up to 768 KB. | W11 |
| A wall clock that is set forward by 2 s ends that replica's links once. | W15 |
| A long queue at a full link moves towards equal shares. Beside a crowd of lagging live streams, backlogs take up to twice as much of it as before. | C3, C35 |
| One slow transfer, or a stolen train, can make every depot keep tombstones for ten times `--reclaim-after`. | C22 |
| While a store is replaced, new requests wait up to 10 s for those under way, and then for the start. | W2 |
| Until all is back from a damaged store or log, a commit with a `keep` write takes two more fsyncs. Each record that had old values then gets one more write, and restoring lasts until those are logged. | W34 |
| Each table's filter and index are written and kept twice. | W2 |
| A replica that could only mark a backlog, on a full disk, waits after a restart until that depot is heard of, even if it has the writes. If it had met two new depots meanwhile, it waits for `accept-loss`. | W3 |
| After a refused read of the store has passed, its table is read through, and each link that was up is made again. | L30 |
| The log is not cut while the store is known to be damaged, so a replica that nothing can refill fills its disk in the end. | L33 |
| A store or log that was set aside gives up its room only once a peer has read its own store through, which one of an earlier release never does. New messages `CheckStore` and `StoreChecked`, and neighbours now send `StoreUnsound` too. | L32 |
| A write that is made just as a snapshot is installed waits for a new segment of the log, and gets 507 if that has no room. | W56 |
| The last level of the store has filters, which take ten bits of memory and of disk for each record. | W2 |
| A feed sends a needless `reset` if its replica's last own write was on no peer when the subscriber left, and has since been cut from the log. | W37 |
| In the Java client, `after` and `whenCurrent` throw on a view that already waits. | W49 |
| Under TLS and HTTP/1.0, an export is read twice, and is silent for the first pass: 1.7 s for 192 MB. A proxy that waits 60 s ends one of some 7 GB. | W19 |
| Salvaged writes that were printed and given up come back only by `import`. That needs an admin token, and gets 409 at a replica which lacks a value that they replace. | W33, L29 |
| An empty `wait_for` gets 400. | W50 |
| Choosing a `null` in a conflict gets 400 from a replica of an earlier release, which does not know `nulls`. | L24 |
| A replica whose set-aside store has own writes that no log has stays `restoring` until an operator comes. If its log is lost too, the start reads all of that store. | L5 |
| A crowd that overruns a router's queue is paced, and gets a half to three quarters of the link. A crowd of radios that lose over 15% may get half their rate. | C33 |
| The store has 573 MB of the default heap, where it had 819. The lineage stays in memory. | C1, W1 |

## Formats and protocol

| change | bugs |
|---|---|
| Links have a version 4, which adds messages about backlogs, fellows and damaged stores. Versions 2 and 3 still link, but keep the bugs that those messages mend. | W2 to W10 |
| `log/memo` has more fields at its end, which earlier releases ignore and drop. | W3 to W10, L13 |
| Version 5 of the links has three messages that compare writes. `log/memo` has one more field, and each revocation adds a clock for each writer. | S1, L17 |
| New files, which earlier releases ignore: `log/open-spans`, `log/place`, `store/lineage`, `replica.copy`, `own-puts`, and `printed` in a set-aside log. | L2, L4 to L6, W16, C2 |
| `log/receipts`, `log/receipts-older` and two `log/receipts-tail` files are new, and earlier releases ignore them. | W11 |
| Version 5 of the links has `FleetClock`, sent only while wall clocks differ. | W13 |
| `log/sector-copy` and `log/sector-copy-of-clocks`, of 16 KB each, which earlier releases ignore. | L4 |
| Version 6 of the links has `SalvageOffer` and `SalvageHeld`, and a set-aside log may have a file `sent`. After damage, new writes leave only behind the earlier ones. | W46, C53 |
| Version 5 of the links has `DiskDoubted`, and `log/memo` keeps its time. | W14 |
| Version 5 of the links has `HoldReclaiming` and `ResumeHints`, and snapshots between neighbours. `log/reclaim` has more at its end. | C12, C22, C31 |
| Version 5 also has `Fingerprints`, `Ancestors` and `Lacking`, and takes maps of 450,000 heads. `log/lineage` may name a clock again, with no parents, after a theft; earlier releases then cannot open it. | S15, S19 |
| Version 6 of the links has `UploadsAwaited`, `UploadsDelivered` and `EarlierRun`. `log/memo` has one more contact, of two bytes. | W22, W24, W28 |
| A new file `log/owed-backlogs` while a depot's backlog is awaited, which earlier releases ignore. A save of `memo` that changes those claims takes up to two more fsyncs. | W3 |
| A new file `log/memo-room`, of about 72 bytes for each writer, and empty files: two for each depot and 26 more. Earlier releases ignore them. | W3 |
| Heartbeats give new meanings to lags with no hop or one left, to a train's lags, and to the radius between neighbours, and reports to the run that a sighting names. `log/memo` has one more byte, and an empty `log/memo-seal` beside it. | W22, W24, C31, W28 |
| New files, which earlier releases ignore: `checked` in a set-aside log, `log/delivered`, `log/incoming-caller` and `log/incoming-parked`, of which there may be four. | S1, S24, L12 |
| A name's certificates share the upper half of their serial numbers. Earlier releases refuse only the very numbers in a list. | S25 |
| An authority's folder has a file `.lock~`. | S28 |
| Without TLS, each frame between two replicas of this release has four or six bytes of checksum. | W38 |
| Batch lines and change events have `nulls`, which earlier releases refuse. A feed's ids carry a fingerprint, and an earlier release answers them with `reset`. | L24, W37 |
| A batch line may have `salvaged`, which earlier releases refuse. Each batch of those adds up to two clocks to the lineage, and up to two files to a new folder `owed/`, which earlier releases ignore. Other writes wait while those are synced. | L29, W33 |
| The log's times of arrival count running time. | C34 |
| The API has `allow_partial`, `Idempotency-Key`, `POST /v1/accept-loss` and more fields in the status. The clients believe no answer without `Tideline-State`. | L6, W11, W18 |
| An index's checkpoint may have one more map at its end. | W52 |
