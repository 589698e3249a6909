# Files

## The problem

A photo had to be cut into base64 records, which went in the log to every replica, ahead of every later write. At 20 Mbit/s a warning took 81 s behind a 200 MB trace. The interface was given. This page is about the mechanisms, which are in the `files` module.

The feature was first built in f4bca686. It came back with a new index, and a new way to keep copies, which [a later section](#ten-million-files-and-sixty-depots) explains.
Most options below were weighed on paper and never built, so they have estimates and no code. The measured figures are marked as such.

## Decisions

**One kind of exchange.** Everything is a question to a named replica and one reply: `Locate`, `Read`, `Keep`, `Poll` and three kinds of list. Depots need not form a mesh, yet hashing may place a file on any of them, so depots relay questions. The ways come from the view of the fleet, which was already link-state routing.

| option | why not |
|---|---|
| Each hop stores the file and passes it on. | A train that changes depot starts again, and every depot on the way needs room for 4 GiB. |
| Relays that keep no state, with timeouts at the ends. | A cut at a far hop costs a whole timeout, which is longer than a flapping link stays up. A relay that remembers open questions fails them at once, so nothing needs a timeout. |
| A second TCP connection for files. | It needs its own dialling, TLS and revocation, and it still fills the router's queue that the records cross. |

**The train asks the file's first keeper, and not its own depot.** So a transfer resumes at the same place wherever the train links, and equal files meet there. The second keeper is told to pull from the first while that is still arriving, so the bytes cross the radio once and the second copy costs no further time.

**Records go first by keeping queues short.** A priority queue in the process cannot help once the socket has the bytes. Each link has a window that follows one-way delay, as LEDBAT's does, with a target of 150 ms. A window at each puller would not do: 32 depots pulling 512 KB each from one train would queue 85 s at 1.5 Mbit/s. Round-trip time would not do either, because a catch-up in the other direction delays the confirmations, and would stop a train's uploads for no reason.
The first version emptied the link every 20 s to measure its base delay. The burst that followed queued 762 ms on a link with a 600 ms round trip (measured in `DelayWindowTest`). It now shrinks the window to 0.8 of what the path holds.

**A file's identity is its hash, its root and its size together.** With the hash alone, a stolen train could offer other chunks under a known hash, and each receiver would have to read the whole file again to find out. The hashes are a flat list and not a tree: 512 KB for the largest file, sent once.

**The folder's names are the only record.** A suffix says whether a copy is unsent, kept, damaged, cached or partial. Who else holds it is never saved, which leaves nothing to go stale in a restored or copied folder.

**Depots cache nothing.** They pass chunks through memory, as does a train for a file that is larger than its cache. So a reader pins nothing, and the whole cache can give way at once.

**Reclaiming needs the log as well as scans.** Scanning, polling every member and scanning again is not safe. Two trains can pass a reference back and forth so that no scan at the depot sees it, while each has always answered just before it got the reference. `FileReclaimingTest` has that history. So a depot searches every write from before its scan until it deletes, and starts again if a snapshot or a truncation hides some.
The plan was to store the upload's tag with each copy, so that the grace period would start only once that write was admitted. That proved needless. The author offers a file only after its write is saved, and lets go only on answers that came after the write was settled. An offer takes the file out of any open poll, and every later poll meets the write, parked or not.
Counting references at each write was rejected, because applying a write reads nothing, and that is what makes a catch-up fast.

**Any object or array that contains the hash keeps the file.** A client that drops `root`, or moves the reference into a list, gets 404 but loses nothing.

**410 needs every member's word.** The same bytes may have been uploaded again by a train that is now in a tunnel, so the answer is 503 until every member says that it lacks the file. At first only the reference's writer was asked, which gave a wrong 410 if a third replica had copied the new reference. The price is that a large fleet, where some train is always away, says 503 for a file that is really gone. Naming the uploader in the reference would avoid that, but equal files would then have different references.

**`--file-copies 1` is refused,** since a wiped depot would lose confirmed files. **An only depot passes `--until-synced`,** because upgrades end with that command, but its stop says `not handed over`. Trains offer it their cached files again whenever it restarts, which is the most that can be done for it.

**Neighbours relay questions, and store nothing.** A train that listed no depot could never send its files, and no poll could reach it. Each train now tells its neighbours its path to a depot, and tells its next hop which trains are behind it (`TrainRoute`, at most 32 names in a path and 256 behind). Storing the file at each hop was rejected for the reasons above.
With TLS a relay could invent a receipt, or a coach's answer to a poll, and either could lose a file. So whoever first hands a question to a relaying train adds a nonce, and believes only the addressee's unrevoked signature over the question and the reply. Chunks need none. A receipt needs a certificate that states the depot's role, and otherwise the coach keeps its copy. A coach is never `current`, so its cached files go only when the cache is full. This has run only in the simulator, and the cost of signing is not measured.

**An upload's condition is also checked before its body.** That check is skipped if its `Idempotency-Key` has been seen, since a copy of a saved request fails its own condition, and only its bytes show that it is a copy. It is skipped while restoring too.

**With one depot, `wait_for=peer` waits until the file is no longer unsent.** The depot's first receipt can come before the author knows that the write is settled, so the author must ask again before it lets go. The call used to answer between the two. It now waits for that second question, which follows 200 ms later.

## Ten million files and sixty depots

The first version kept every file in a map on the heap, at 320 bytes each, and refused the 134,223rd with 61 GB free. A depot would have reached that in eleven days. It also asked both other keepers about every file after each start of any of the three, and again in a cycle. With ten million files that is 20 million questions for a restart.

| option for the index | verdict |
|---|---|
| A compact table on the heap, of 8 to 16 bytes a file | It takes 80 to 160 MB at ten million, and is still a limit. |
| RocksDB | It is a second record of what the disk holds, which can differ from it after a crash or a copy, and can be damaged. The simulator would need a stand-in for it. |
| **The file system, with a folder for each of 4,096 groups** | Chosen. A lookup is one `open`, on the files' lane. |

Only files in use are in memory (`LoadedFiles`), with a train's cache, which is bounded by evicting. Each group has a few counters and a digest. They are not saved: a start lists the folders again, the first 200,000 names before it answers and the rest behind its other work.

**Depots are ranked for a group, and not for a file,** as Ceph does with placement groups. So all keepers of a group should hold the same set, and one digest compares it. With 60 depots each keeps about 205 groups, give or take 14, and shares about 7 with each other depot. A new file is offered to the other keepers at once. Everything else is found by comparing digests, which takes one question for each pair of depots, every minute and after a restart. Only a group that differs is listed, at 8 bytes a file.
A Merkle tree inside each group would save most of that list, but was not worth a second level: a list is 20 KB with three depots and ten million files, and 400 KB with 60 such depots, beside photos of megabytes.

Keepers reclaim a file at different times, so their digests can differ for days. The digest is a sum, and a depot remembers the difference that it has found to be harmless. New files leave that difference as it is. An exclusive or would not say which side lacks the file.

**A keeper that is merely absent gets no stand-in.** The first version copied a file to another depot once two of its keepers had been out of reach for five seconds. A few depots that were cut off together would have copied nearly everything to each other, just when the fleet was in trouble. Now only an author looks beyond the keepers, and it backs off to one try in 15 s and skips depots that have just failed.

**Reclaiming marks and sweeps with two Bloom filters.** One holds the files here, and lets through only the references that matter. The other holds those references. A false positive keeps a file until the next scan, which hashes differently. Files without a reference take 17 bytes each until they go, so the default heap can await 470,000 in one grace period, and any more wait for the next. A depot that gains 12,000 files a day can lose them at the same rate.

**A search for a missing file is bounded.** Prefetching asks only the keepers, since thousands of trains may want a file whose author is in a tunnel. A reader's search asks all depots at most once in two seconds. It asks other trains only if the depots' lists show that all are in reach. The first version asked for each train through each depot, which is 140,000 questions.

**A slow disk closes the senders' windows.** A depot that is being refilled pulls from 59 others. It delays its confirmations while 5 MB of chunks await its disk.

## What testing found

- **A lost file.** Four depots were each stopped cleanly and wiped, within a few seconds of simulated time. Each counted on a holder that its view of the fleet still showed, and that had just been wiped. Random seeds never found this, since they have no clean stops. A stopping depot now compares its digests afresh, and one that is stopping too refuses.
- A 4 GiB file that passed through a train crossed the link twice, which only the status's byte count showed. Chunks that had left the memory were still marked as wanted.
- Of the first 700 random seeds, six failed because the check expected reclaiming while a thief was not retired, or writes were parked for good. The rule says to wait in both cases, so the check changed. One more found a stall in records, which was fixed there.
- Of four planted bugs, random seeds catch three, at seeds 1, 3 and 96. The fourth, which skips the search of the log, survived 100 s of seeds on the first version, and is caught by two scripts.
- **A search that never ended.** After a train's read had failed, the train still meant to cache the file, and searched again at once, for ever. The first version did that too, and no test counted messages after a failure. `FileWorkTest` now does.
- A train kept a damaged upload for ever, and so never passed `--until-synced`, if the depots reclaimed the file before the train had repaired its copy. One random seed of the first 310 showed it. A train now reclaims such a copy too. That first fix was wrong for a scoped train, which cannot see every reference, and whose sound chunks a depot may need (seed 433376545742 of `--scopes --files`). So it also waits until every depot lacks the file.
- The Java client reported a broken pipe for an upload that a mixed fleet had refused. The refusal takes three seconds, which was also how long the library waited before it sent the bytes.

## Figures

Each is from one run. The first version ran `bin/tideline bench files` on eight cores of a busy machine. This one ran it at `e421c8eb`, with two depots and two trains on three cores, while other work kept the machine's disk busy.

| | before files | target | first version | this one |
|---|---|---|---|---|
| a write reaches another train behind 200 MB at 20 Mbit/s: median, longest | 81 s | 1 s | 0.33 s, 0.54 s | 0.24 s, 0.41 s |
| the upload, and a download, against their bytes | | 1.15 | 1.03, 1.01 | 1.04, 1.01 |
| bytes sent again for a cut, with the handshake and all framing | | 1 MB | 32 KB | 39 KB |
| a catch-up beside a download, against one alone | | 1.10 | 1.00 | 0.98 |
| files of 100 KB a second: uploaded, on two depots, fetched, read from the cache | | | 225, 152, 266, 1,580 | 121, 83, 113, 716 |

The proxy counts only the bytes that it delivers, so the row on cuts leaves out a window of about 0.5 MB that was on its way.
Small files are not tuned, and the two runs cannot say how much of their slowing is the machine's. Each takes two syncs at each holder, on one lane, and the first file of a group takes a third for its folder.

**Ten million files.** Two real depots with default heaps were given 10,002,432 empty files each, as hard links on ext4, and the second lacked 103 of them. The page cache was warm.

| | |
|---|---|
| heap after a collection: with no files, and with ten million | 10.4 MB, 14.7 MB |
| until a depot answers: with no files, and with ten million | 2.5 s, 3.1 to 5.6 s |
| until it has counted them all, which a clean stop's hand-over needs | 50 s, and 40 CPU-seconds |
| finding and copying the 103 | under 5 s, and 2.1 MB each way |
| a minute at rest | 83 KB each way, and 9 CPU-seconds, while the scrub opens one empty file after another |
| a restart of one depot | 200 KB from the other |

**Sixty depots** ran in the simulator, as a mesh, with 3,000 tiny files from one train. The messages are those of the whole fleet, counted at each hop.

| | messages | bytes |
|---|---|---|
| making three copies of a file | 44 | 2,050 |
| a minute at rest | 10,314 | 357,000 |
| the ten seconds after one depot restarts | 354 | 11,400 |

A wiped depot had its 130 files back within 15 s. A fleet with no files sends nothing about them, except that neighbouring trains tell each other their paths to a depot when those change.

These were not measured: a scan for references in 100 million records, which each replica that has files makes every four days; the search of the log at 30,000 writes a second; and files in a storm.
Nor was a poll of 2,400 members. Each depot holds its own, and a question and its answer are each as large as a map. By estimate a train therefore exchanges 7 MB with 60 depots in each round of reclaiming, which is every four days. Depots could share one poll if that matters.
