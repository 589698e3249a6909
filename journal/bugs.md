# Bugs, and what found them

Each bug has a file in [bugs](bugs), whose name begins with its label. The file gives the exact conditions, and names the script or test that reproduces the bug, if there is one. `audit/known/run LABEL` runs those scripts.

## The known issues

This table leads from each entry of [the known issues](../docs/known-issues.md) to its files. An entry that is not here follows from a design, and has no bug's file. [The long form](known-issues-in-detail.md) has the finer conditions of each.

| group | entry | files |
|---|---|---|
| A train's key was stolen | Writes are lost when a train returns | [S16](bugs/S16-thiefs-delete-kills-later-writes.md) |
|  | A neighbour gives wrong answers | [S1](bugs/S1-forged-snapshot-erases-unsent-writes.md), [N362](bugs/N362-thief-answers-a-roll-call-for-another-train.md), [N363](bugs/N363-thief-frees-a-carried-write-from-its-needs.md) |
|  | A depot gives wrong answers | [S1](bugs/S1-forged-snapshot-erases-unsent-writes.md), [N362](bugs/N362-thief-answers-a-roll-call-for-another-train.md) |
| You replaced or restored a disk | It answers 404 for a write that the old disk held | [W24](bugs/W24-replaced-depot-takes-the-word-of-an-offline-fellow.md) |
|  | A record that a tablet deleted comes back | [N1061](bugs/N1061-tablet-delete-misses-after-accept-loss-without.md) |
|  | Rules are not applied | [N916](bugs/N916-widening-train-forgets-its-rules.md) |
|  | A mirror or a tablet gets 503 at a train | [N859](bugs/N859-lost-writes-never-reset-a-copy.md) |
|  | A revoked key links again | [N951](bugs/N951-revoked-key-links-again-when-its-authority-is-put-back.md) |
|  | A depot that was rolled back waits for its own writes | [N855](bugs/N855-image-of-a-roll-call-ends-the-wait-for-own-writes.md) |
|  | A train waits for a depot that is running | [N850](bugs/N850-roll-call-waits-for-a-forgotten-disk.md) |
|  | A train stays `restoring` with parked writes | [N852](bugs/N852-parcels-overtake-earlier-writes.md) |
|  | A depot goes back to `restoring` | [N31](bugs/N31-passing-train-sends-a-replaced-depot-back-to-restoring.md) |
|  | The refill stalls after all depots have lost their disks | [N344](bugs/N344-empty-depot-has-no-room-for-a-snapshots-parcels.md) |
|  | Updates of counters and sets get 503 | [N803](bugs/N803-empty-disk-refuses-updates.md) |
|  | A train's writes wait for a signature | [N341](bugs/N341-signatures-are-lost-with-the-outbox.md) |
| A disk was damaged | A deleted record comes back after two replicas were salvaged | [W33](bugs/W33-imported-salvage-is-applied-a-second-time.md) |
|  | A deleted record comes back when a retired member returns | [N3](bugs/N3-accept-loss-copies-writes-that-a-train-holds.md) |
|  | A depot refuses reads for a long time | [N628](bugs/N628-accept-loss-does-not-wait-for-a-restarted-depots-trains.md) |
|  | Intact unsent writes stay hidden | [W14](bugs/W14-salvaged-write-overtakes-what-it-followed.md) |
|  | Unsent writes never leave a train that lists no depot | [N72](bugs/N72-write-that-only-a-store-holds-never-leaves.md) |
|  | A train refuses reads in a tunnel, and some absent records answer 503 | [W2](bugs/W2-one-bad-block-empties-a-train-in-a-tunnel.md) |
|  | A conflicting counter or set has gone | [N905](bugs/N905-update-erases-a-conflicting-set.md) |
|  | A scoped train refuses reads after a crash | [N866](bugs/N866-young-store-and-bad-scope-file-empty-a-train.md) |
|  | A replica does not start on a full disk | [N1100](bugs/N1100-new-log-needs-room-for-a-second-lineage.md) |
| You used counters, sets or tablets | Edits at a replica of 0.5.0 erase unseen changes | [N955](bugs/N955-tablet-cancels-unseen-increments.md), [N959](bugs/N959-pull-removes-an-unseen-addition.md) |
|  | A tablet removes a field, and it stays | [N1060](bugs/N1060-tablet-delete-outside-its-scope-removes-nothing.md) |
|  | A conflicting count is too high or too low | [N864](bugs/N864-losing-reset-is-shown-without-increments.md) |
|  | An append-only record's number changes | [N919](bugs/N919-increment-changes-an-append-only-record.md) |
|  | A tablet's edits wait | [N969](bugs/N969-frozen-tab-stops-all-sending.md) |
| You upgraded from 0.4.0 | A field has gone | [N997](bugs/N997-field-name-of-0.4.0-is-taken-for-a-part.md) |
|  | A train's uploads stay unsent | [N995](bugs/N995-upload-stays-on-a-train-at-a-depot-of-0.4.0.md) |
| The depots' disks filled up | Two full depots do not converge | [N110](bugs/N110-full-depots-never-converge.md), [N463](bugs/N463-full-depots-stall-half-way.md) |
|  | A full depot sends snapshots slowly | [N626](bugs/N626-full-depot-cannot-refill-its-fellow.md) |
| You gave trains scopes | A stranded train says `current` | [N823](bugs/N823-stranded-train-stops-saying-so.md) |
| A catch-up took over a minute | The depot is short of cores | [C54](bugs/C54-storm-outlasts-the-minute-at-a-slow-depot.md) |
|  | One snapshot follows another | [N94](bugs/N94-small-log-causes-one-snapshot-after-another.md) |
|  | The train carries many of its neighbours' writes | [N246](bugs/N246-neighbours-single-writes-can-miss-the-minute.md) |
| A client met a proxy or a limit | An export is incomplete | [N624](bugs/N624-half-an-export-passes-behind-two-proxies.md) |
|  | A saved write gets no answer | [N998](bugs/N998-tls-half-close-loses-the-answer.md) |
|  | A record cannot be deleted or imported | [N934](bugs/N934-record-with-many-counters-cannot-be-deleted.md), [N989](bugs/N989-export-with-a-large-set-cannot-be-imported.md) |
|  | A write gets 413 | [C26](bugs/C26-batch-of-small-puts-is-refused-with-room.md) |
| [The failure model](../docs/failure-model.md) | Damage destroys every copy of a write | [L29](bugs/L29-imported-salvage-undoes-a-later-write.md) |
|  | A disk image is rolled back | [W16](bugs/W16-old-disk-answers-with-replaced-values.md) |
|  | A wall clock is wrong | [W13](bugs/W13-one-wrong-clock-breaks-latest-for-good.md) |
|  | A damaged replica sets a counter | [W66](bugs/W66-blind-reset-keeps-increments.md) |
|  | Two machines run under one name | [N632](bugs/N632-one-copy-of-a-train-answers-for-the-other.md) |
|  | A virtual machine is reverted with no sign | [L17](bugs/L17-reverted-machine-reuses-tags.md), [W70](bugs/W70-forked-counter-has-no-exact-sum.md) |

## The first bugs

| what was wrong | found by | the fix |
|---|---|---|
| A live stream never started while the monotonic clock was negative | the simulator, whose clocks start anywhere | no time is assumed to be after zero |
| After a full disk, a replica that got no further write believed it full for ever, and refused every snapshot | the simulator: no convergence | it measures the room twice a second while full |
| If a source took in many writes after its verdict, every snapshot it made was judged too large for the peer it was made for, and it made them for ever | the simulator: no convergence in 5% of seeds | a snapshot always goes to those it was made for |
| In a quiet fleet a wiped depot turned down each peer's snapshot, in the hope of a delta from another | the simulator: no convergence in 3 of 6,000 seeds | a depot sends its map again when the peer falls below its cutoff |
| An offline train gave no hint why: failed dials were neither logged nor in its status | starting a revoked train during the runbook drill | each down link carries `down_reason` |
| "Falls off the log in" counted from the retention alone, so it was hours too hopeful for a size-bound log or a train that left while behind | reading the fleet view's source of figures | `RetentionEstimate` allows for both |
| While a dead root's link timed out, depots grafted links into loops: 5% of a minute's writes arrived twice, and some waited 7 s | the simulator's named case for a lost root | a silent parent is bypassed after 2.5 s, and nothing is grafted meanwhile: no duplicates |
| A block was closed only after the write that overfilled it, so bodies of very long or very many names could make one that readers refuse. | Reading the writer's limits against the reader's. | A write is weighed before it goes in, and a lone giant is read back. `BlocksTest.bodiesThatAreAllNamesFit`. |
| A train that was catching up counted its download as writes still to send, with minutes left | looking at the page of a real train on a slow link | the sender leaves out what it logged from that peer |
| One flipped bit in a record type in RocksDB's manifest made `open` spin for ever | `FlippedBitsTest`, at 150 flips a file | check the record types first, and treat a bad one as damage |
| A replica killed on a full disk could not start: replay insisted on flushing a backlog that had fitted in memory before | batches written until a small file system filled up, then `kill -9` | replay holds up to three backlogs in memory while the disk is full |
| A source with an old disk, asked again on one link, could not place a clock of its own that the requester had learnt since: it resent writes, or forced a needless snapshot | the simulator, holding each verdict against what the requester really had (21 of 700 seeds) | each request names the source's own writes, and an inquiry asks for all at once |
| 3,000 clients that asked for a 1 MB record and never read it filled the heap and ended the replica. Closing the oldest of 256 did not help: the closed ones' threads queued behind new ones, still holding their records. | A script that abused one real replica | Large answers take one of 64 turns before they read (`CatchUpPermit`); `HttpServiceTest` |
| At the bound on connections, accepting resumed only when one closed, not when they fell idle, so a newcomer could wait 15 minutes. | Rereading the code | `HttpService.makeRoom` looks again every 50 ms; `HttpServiceTest` |
| A client that closed its sending side after a large body lost its answer, one time in three: with reading paused, Netty's epoll transport drops such a socket from its set, and then fails to add it back. | `HttpServiceTest` failing now and then, repeated 500 times | Clients are served by the JDK's selector; 0 failures in 620 |
| An overloaded depot was taken for a broken tree, and the grafts that followed sent it its backlog several times | the rig: a storm of 240 replicas on saturated hosts | graft only when nothing is arriving; a stream that is far behind takes the turn |
| A receiver with too little room fetched the same snapshot again without pause | restoring onto a 30 MB file system | wait for clearly more room, or five times as long as the attempt took |
| On a slow link a replica said `current` throughout a long transfer, because the heartbeat announcing it was queued behind it | the independent check | a link that delivers while its heartbeat is overdue makes the replica `catching-up` |
| Status could say `offline` and show the link as up | the independent check | status applies the silence rule first |
| Without TLS or `--fleet`, a fleet with a depot of a familiar name was merged, and a wiped root that a new train reached first was refused for ever | the independent check; the simulator too, for the second | a known depot is recognised by its disk's age, and a fleet remembers its former ids |
| After a snapshot, `current` came a moment before the clock maps and `received.snapshots` moved | two scripted simulator cases, after an unrelated change shifted their timing | no target is crossed off until the install is complete |
| A process hung at exit if a compaction was inside our merge operator | trying it before building on it | an exit handler that runs before RocksDB waits for its threads |
| RocksDB rewrote every file ingested at the bottom level, and so all of a full snapshot | a crash test that found a file gone | `bottommost_file_compaction_delay` |
| A garbled `CURRENT` file was an ordinary IO error, so the store was never rebuilt | `DamageTest` | a file that is not there counts as damage |
| One batch that added 10,000 fields to a record held up all writes for 16 s | load tests with wide records | the origin indexes a record by field for the length of a batch |
| A backlog of one large record written over and over was joined whole, for each read and flush | reading the store's bounds after another shortage of memory | entries are reduced as they are joined |
| A depot crashed if an empty peer linked up while it was installing a snapshot | the simulator, 1 of 4,000 seeds, minutes after the change that caused it | an empty map owes nothing |
| The same early `current`, further down a chain: a depot whose upstream heartbeat was queued had no write to name, so it passed nothing on | the independent check | it passes on a lack with no witness |
| A delta of large bodies that compress well (2.4 GB decoded in 196 KB) ran a train out of memory, and again at every start | the independent check | batches for the store are cut by decoded size at each block, not at each message; the simulator's store now checks it |
| In a chain of depots whose names made two trees of it, a backlog coming to one tree was not passed on to the other's trains, which said `current` | the independent check | heartbeats name the tree's root, and a depot grafts on a neighbour of another tree that lacks a backlog |
| A map that had queued behind data got its full grace on arrival, so a lack was withdrawn some 20 ms too soon | the independent check | its grace runs from the heartbeat before it |
| Readers held back by their own slow links kept their admission slots, so others queued at an idle depot and missed the 60 s | the simulator: seed 538385516137 at 9ee0c6d | a transfer that only trickled through its turn goes on without a slot, and lends another |
| The rig gave replicas ports from 16,384 up. On machines whose ephemeral range starts there, an outgoing connection took the port of a killed replica, which then could not restart | two runs of `chaos.rig` that aborted | ports come from below 16,384 |
| `wait_for=TAG` ended as a snapshot became readable, a moment before the newest map and the counter moved | the second independent check | it waits for the newest map too |
| With 2.4 million restarts still in the log, each handshake held the protocol thread for 1.1 s | `bench restarts` | the index is searched from its end: 27 ms |
| With no TLS and no `--fleet`, a fleet whose depots were wiped or restored several times refused its old trains for good | the simulator: 4 of 100,000 seeds | a fleet is known by its depots' settings, which outlive their disks ([empty-disk.md](empty-disk.md)) |
| A depot's feed rested after a beat that it had cut short, so its trains lagged on idle links once writes outran the beats | the simulator: 5 of 100,000 seeds, first put down to slow links | it rests only once it has reached the end of the log |
| While a depot made a large snapshot its own writes fell 13 s behind: twenty threads of low priority took the lineage's lock for every entry | `bench snapshot` at full size, and a flight recording | each thread looks a clock up once ([snapshots.md](snapshots.md)) |
| A hostile page could repeat one long value a million times, and so unpack to gigabytes | reading the decoder while rewriting it | names and values count against one bound |
| When several of the feed's beats were first sent together, one that was read just after a repacking overlapped the one before, and joining them stopped the depot | the simulator, before it was released | such a beat is not kept |
| A read of the log that went from memory back to a file just repacked could give a write twice | reading the code, after the row above | the read stops at the overlap |
| A change of block format left the data folder's version as it was, so a folder with older blocks would have been opened instead of refused | reading the runbook's rule on upgrades, before any release | the folder's version rose too |
| A lone depot that lost its disk and came back on another `--listen` port, behind the same `--peer` address, was refused for good. New with fleets known by their depots' settings. | the independent check | A member remembers which depot answered at each of its peers' addresses. |
| A `latest` patch that set no value hid another writer's concurrent claim that the record exists, so a delete after it took an empty record that should have survived. Our own model had the same mistake. | the independent check, on a fresh seed | Such a claim gives way only to its own clock's next, as under `keep`. |
| `If-Match` was ignored, so two clients of one replica could overwrite each other unawares | an outside check | [conditional writes](conditional-writes.md) |
| A record that patches had grown past 1 MiB could be exported but not imported | an outside check | The import cuts it into a put and patches. Nulls go in the put, since a patch would remove them. |
| A restored depot that was served without peers was dialled by the others, which replayed the mistake that it was to undo | an outside check | `--isolated`. It keeps its peers and fails to reach them, because a depot with none would call its old data `current`. |
| `Origin` was compared only with `Host`, so DNS rebinding let any web page into a replica without tokens | an outside check | `Host` must be a name that no stranger controls. Checking only requests with an `Origin` would not do: a page's reads of its own site carry none. |
| A clone that was current released the lease of its twin, which has the same name, at every tick. The twin's snapshot was cut off again and again, for as long as writes went on. | the store's simulation: seed 30 at 3c1fb53 | A stream releases a lease once, as it catches up. |
| Only a client's write made derived data give way, so an index could keep a full disk from ever catching up | an attack on the new index | A replica whose peers' writes wait for room asks for it every second. |
| A conditional write of many records queued behind long reads while it held memory for bodies, and plain PUTs waited 43 s | the same attack | Such writes have a limit and a queue of their own. No test holds this, since it would have to be timed. |
| That mend was not enough: a twin that lagged for a moment moved the shared lease forward | the store's simulation: seed 710500004119 | Leases are held by processes, and not by names. |
| 3,900 clients that asked for the metrics of 2,400 replicas, or even for `/health`, held a PUT up for 30 s, since each built the whole view on the loop | the last attack | Reports are made four at a time, and `/health` reads two flags. |
| Patterns that are slow to compile held up conditional writes for 12 s, through a permit that the two shared | the last attack | They share none, and such patterns count for more of `regex_size`. |
| An IO error on the file that keeps the view of the fleet stopped a depot, though it is derived data | the last attack | It is optional work, like scrubbing. |
| With a low `--uplink`, waits of 14 s were quoted as 2 s or as nine hours, so trains did not move to an idle depot | the last independent check | The quote goes by the stated rate. |
| Four sorts by values of 1 MB that differ only at their ends took up to 170 s, where they had taken 77 before long reads had a budget | the last independent check | Each such key is coded once against one other, and is no longer read again for each comparison. |
| A stolen train that called itself a depot could list 148,500 names. Memory was bounded, but each status then held the protocol's thread for 0.7 to 1.1 s, on a shared core. | an attacker's suspicion, then `StolenTrainTest` | The view lists at most 10,000 names, and merges them by hash before it sorts them. The same status takes 60 to 87 ms. |
| A peer that dialled 200 times in ten seconds, each time as a new process, held 200 leases, all of which are saved in one file on the commit lane | the same | A name has at most four, and the one renewed longest ago gives way. |
| The 12 hours after which an abandoned transfer is dropped began again at each start, so a train that rebooted daily kept it, and reclaimed nothing | reading our own list of limits | The running time is saved every five minutes. Going by the file's date would be simpler, but a wrong clock would then throw away a good transfer. |
| After its depot came back on an old disk, a train still said that no write was unsent, and `status --until-synced` would have let an operator wipe the only copy | the repeated attack | What a train takes to be confirmed is cut back to what its depot holds, each time they link. |
| A train that listed neighbours and no depot took itself for a replica that stands alone, and was `current` for ever | the same | It is `offline`. |
| A gap of a few large writes after many small ones skipped the depot's queue, and went at 479 Mbit/s where `--uplink` said 8 | the same | A gap is sized by its own segments, and not by the whole log's mean. |
| A depot with a full disk filled its heap with its 39 trains' small writes, in about two hours of them | the same | A window also counts messages. |

## The last four attacks

The first was aimed at a day's changes, and each of the others at the mends for what the one before had found. Each row has a test that failed before its mend.

| the fault | attack | the mend |
|---|---|---|
| **Eight bad bytes in a clock's first block cost a sound store, and with it saved writes that no peer had.** Until its segment was sealed, that block alone declared the clock. | first | The lineage is saved before any commit that brings a new clock. |
| `unsent_writes` was 0 though no live depot had the writes: after an install whose source had died, after a neighbour gave them back, and on a depot whose fellow had lost them | first | Writes that come back count as unsent until a linked peer's map covers them. |
| A train with neighbours dropped from its log what its depot had lost, on their stale word | first | It saves which writes are in doubt, and keeps them while it has room. **Our first mend** kept them even without room, and forgot them at a restart. The second doubted all its own writes, and so kept a follower's log beyond its retention. |
| A moment's link with an empty depot pinned a train's whole log | first | Writes that have left the log already hold nothing back. |
| 128 trains with full disks starved a healthy one, on an idle link | first | A stalled backlog takes no slot. |
| A snapshot was kept for ever for a train whose disk had hung | first | It goes after five minutes without a confirmation, and such a train asks for no other. **Our first mend** cancelled the new stream, and so dropped the lease of any train whose disk was merely busy. |
| A depot that restarted more often than its retention never forgot a scrapped fellow, and so never took a train's only copies | first, second | The absence is saved. The first mend missed fellows that are listed with `--peer`. |
| A depot with no `--peer` never said that it was cut off | all three | It goes by the fellows that it has known, until they are retired. |
| A depot that was upgraded from 0.1.0 kept 4 of its 39 leases | first | A lease with no process in its name has no namesakes. |
| **One flipped bit in a spooled snapshot was sent again and again,** so no train that needed it ever caught up | second | Each chunk has a checksum. |
| A sector of a half-received snapshot that could not be read stopped a train at every start | third | It counts as damage. In the log or the store such a sector still needs an operator: see below. |
| **If the store found the disk full before the log did, the log gave up nothing,** and the train stayed behind for hours | second | Either makes the log give way. |
| After damage to the store, the log that was set aside kept the room that the snapshot needed | second | Its segments go if a linked peer holds them. |
| Damage to the end of the lineage cost a sound store, though the open segment declared the same clock | second | Both are read. |

**One of our mends lost saved writes.** In `5701016` every refused read counted as damage, and the log's reader gave zeros for it. The third attack failed the reads of one start only. The log was set aside, salvage found nothing readable
that was not held, and deleted it, with 201 unsent writes. One failed read also condemned a sound store. Bad bytes stay bad, but a refusal may pass, so we took that mend back, except for streams and the scrub.
A fourth attack showed that even those were unsafe: a passing refusal had the log cut past unsent writes, and a later fault in the store then lost them. So the log is as it was, and stops. Neither mend was released.

Three of the second attack's thirteen findings, and three of the third's five, were regressions from mends made within the hour.
The attackers' other findings are [limits](../docs/limits.md): slow live streams' memory, and `unsent_writes` while writes wait in `salvage/`.
