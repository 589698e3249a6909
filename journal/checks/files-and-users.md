# Files and users, tried by a newcomer

A model that wrote none of the code used both features on real processes, on 2027-01-08. It worked from the manual and `--help`, and read the clients' sources for their method names.
The first pass was on `ccb201b0`. The checks marked "twice" were repeated on `853f7fc5`, after the fixes. No check found a lost file, a wrong byte or a leak.

The fleets were two depots and two trains without TLS, three depots and two trains with TLS and `--file-copies 2`, two neighbours, and single replicas. A tunnel was a stopped TCP proxy.

## Faults

| fault | outcome |
|---|---|
| A restored or empty train in a tunnel refused uploads with 409, because it did not know the feature level. So did a new fleet before its second depot started. This broke promise 5. | Fixed. Those uploads later reached a depot. |
| A restoring replica answers a user's write with 503, although its disk has room. | Kept on purpose, and now in the known issues. |
| The Java client and `file put` saved only the stated size of a longer source, and reported success. `/proc/version` became an empty file. A shorter source hung for 60 s. | Fixed. |
| `within=scope` gave 403 when nothing was left after narrowing, with the advice to add `within=scope`. | Fixed. It gives an empty answer. |
| The range `defects/*` granted only ids that start with a star. An expiry in seconds made a user who had already expired. | Both now get 400. |
| An upload with the file's own ETag in `If-Match` got a 412 which said that the record had changed. | It still gets 412, which now asks for the record's ETag. |
| `curl -d @photo.jpg` saved 26,633 of 50,000 bytes, because curl drops the rest. | The manual warns of it. A sound `--data-binary` has the same type, so the replica cannot tell them apart. |
| The manual said that tickets open only streams, and that no token is replicated. | Fixed. |
| Since the fixes, a reclaimed file gets 410 only while every member is in reach. With one train stopped, the answer is 503 after the whole timeout. A large fleet will therefore seldom see 410. | Kept on purpose, and documented. |
| An upload whose condition fails is refused only after its whole body, even with `Expect: 100-continue`. | Fixed, and checked [below](#files-through-neighbours). |
| The crews' page locks out a user who may read only part of its collection. It tells a read-only user to "use a token with write access". | Kept, since a partial list could hide a dangerous defect. The wording is open. |
| `file get` into a missing folder names its temporary file in the error. There is no `GET /v1/users/{name}`. | Open. |
| A reference that is stored without its `root` is accepted as plain data, and the file then answers 404. | Documented. |

## What held

| promise | check |
|---|---|
| A confirmed file is never lost (twice). | Four users uploaded up to 1.5 MB at a time to five replicas for 120 s, at about 20 uploads a second, through 13 and then 14 kills and tunnels. All 2,089 and 2,376 confirmed files were read back exactly, with the right `written_by`. No unanswered upload left a reference, and the digests agreed. |
| Rot is repaired, and copies are restored (twice). | Ten files were then overwritten in part on one depot. Reads were right, and repaired the files. After a depot was wiped and retired, one remaining depot alone served every file. |
| The runbook's procedures keep files and users (twice). | A depot was replaced with and without retiring it. A depot and a train were restored from backups, the train with an unsent file. A user who was removed after the backup stayed removed. |
| Reclaiming waits for absent members (twice). | A reference that was copied in a tunnel kept its file beyond the grace period. |
| A full disk gives 507, and the cache gives way first. | This ran on a 300 MB tmpfs. Unsent files survived, and a 350 MB file could still be read through that train. |
| Records go first, and transfers resume. | At 20 Mbit/s, 200 MB took 81.6 s with one cut, and 200.2 MB were sent. A small write reached another train in 0.18 s at the median, and 0.24 s at worst. |
| A 4 GiB file passes through the default heap. | Its hash was right, and the process peaked at 810 MB. One more byte was refused. |
| Awkward input works or is refused clearly (mostly twice). | We tried empty, chunked and cut uploads, 15 types, 15 forms of `Range`, conditions, idempotency keys, conflicts, and ids and fields with slashes, line breaks and Japanese. |
| A user sees only their ranges (twice). | We tried reads, scans, queries, counts, lists, exports, digests, feeds, live queries, batches and tickets. Knowing a reference was not enough to store it, even for a user who had copied it before their rights were narrowed. |
| Removals and expiry hold. | Narrower rights and an expiry ended streams. A removal reached a train 0.8 s after its tunnel. It beat a later grant across a partition, and the old tokens stayed dead when the name was reused. |
| The crews' page works (twice). | In Chromium, a user signed in and attached a photo in a tunnel. Another train showed the user's name and the photo. A removal signed the user out. |

We did not try power cuts, a fleet with the previous release, the cost of files to a catch-up, or the scrub finding rot that nobody reads. For uploaded pages we checked only the headers, and not a browser.

## Times

These are single runs on `ccb201b0`, over loopback, on 32 cores with a load average near 100. They show only gross gaps.

| interface | put 50 kB | get 50 kB | put 200 MB | get 200 MB |
|---|---|---|---|---|
| curl | 10 ms | 7 ms | 1.3 s | 1.6 s |
| Java | 12 ms | 4 ms | 0.8 s | 1.6 s |
| TypeScript | 14 ms | 5 ms | 0.8 s | 1.4 s |
| command line, with its start | 1.5 s | 1.4 s | 2.3 s | 2.1 s |

Another train fetched the 200 MB in 2.9 s. The command line put 4 GiB in 24 s, and read it in 22 s. Making a user and a token took 8 ms over HTTP, and each `user` command took about 0.9 s. A user's batches, queries and exports were no slower than an admin's.

**The worst gap is a user's copy of a reference,** because the replica scans the user's ranges for a record that has it. With 500,000 records, that took 0.44 to 0.96 s, against 6 to 17 ms for an admin.
On `853f7fc5`, recent uploads and repeated copies take 9 to 24 ms. A first copy on another replica still scans, and took 2.4 s. Each refusal took 0.6 s.

## Files through neighbours

Another model that wrote none of the code tried this on `0c28522f`, on real processes that shared three busy cores. The chain was two depots, a gateway train, and two coaches, which list no depot. It ran once with TLS, and once with only a `--fleet` name. Files were compared by SHA-256, and none was lost or wrong. Pairs of figures give the TLS run first.

| check | result |
|---|---|
| The coaches uploaded 50 kB, and the far one also 50 MB, with and without `wait_for=peer`. | Both depots served each file, and `unsent_files` reached 0. |
| The far coach read a depot's files of 50 kB and 50 MB. | They were exact. |
| The gateway was killed partway through a 50 MB upload, and then a download, and restarted. | Both resumed. Its link to the coaches carried 53 and 54 MB for the upload, and 50 MB for the download. The coach's open `GET` completed. |
| The far coach was used while the gateway was down. | `wait_for=peer` gave 202, and a file that it lacked gave 503, both at the timeout. |
| A 50 MB upload had a stale `If-Match`, on a coach and on a depot, with and without `Expect: 100-continue`. | It got 412 in 10 to 164 ms, before any of the body was sent. |
| Four clients uploaded up to 600 kB at a time to the coaches, for 52 and 23 s, while the gateway and then the near coach were killed and restarted. | With every train stopped, each depot served all 271 and 221 confirmed files, the second depot on its own. Of 193 and 43 unanswered uploads, one in each run was saved whole, and the rest gave 404. |

These points are open:

- **A read can outlast its `timeout` by a minute.** With the gateway down, a `GET` with `timeout=1s` at a depot sent 18.6 MB of the half-sent file, and was cut only after 60 s. The client saw a short body as an error. In the other run, the same read got 503 after 1 s.
- **With neither `--tls` nor `--fleet`, new coaches did not link.** They logged "not known to be of one fleet" until we stopped them after a minute. Neither that message nor the manual says that a named `--neighbour` then needs one of these flags.
- In both runs, a wait of 20 s for `unsent_writes` to reach 0 on all three trains timed out, although the depots had every confirmed upload. That fits what the manual says of a train that lists no depot, but we did not record which trains held the count.

We did not try power cuts, killing a depot in mid-transfer, or `--prefetch-files` on a coach.
