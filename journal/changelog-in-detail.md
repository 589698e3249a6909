# The changelog, in detail

This is the long form of [the changelog](../CHANGELOG.md) for releases 0.1.0 to 0.4.0, with every fix. A label such as N60 names a file in [bugs](bugs).

## 0.4.0

Commit `7f750409`.

### Upgrade steps

- The first start migrates the data folder, and cannot be undone. No earlier build can open the folder afterwards, and release 0.3.0 cannot read this release's backups, so take a backup before you upgrade.
- Retire a replica's name before you replace its disk, as [the runbook](../docs/runbook.md#replacing-a-depot) now says. Otherwise it refuses reads until every member that it may have dealt with has answered, which for a depot includes trains that are switched off. `waiting_for` names those under the new reason `roll-call`, and now also lists backlogs that are on their way.
- After damage, a replica hides its new writes until it is refilled, and a conditional write gets 503 even with `allow_partial`. Retry that once the replica has left `restoring`.
- An index on a path with a number in it, such as `tags.0`, is built again after the upgrade. A query that uses it waits for that build.
- This release links only with 0.3.0 and itself. Upgrade an older fleet to 0.3.0 first. Folders and backups of every release still open.
- Certificates now state a role. `tideline certs issue` gives a new name a train's certificate, unless the name begins with `depot` or you pass `--role depot`. A replica does not start with the certificate of another role.
- With TLS, give each depot a new certificate with `tideline certs issue --role depot`. Until then, and until every member is upgraded or retired, a stolen train can forge any write. `tideline fleet` says what is left to do.
- A selector such as `{"tags.3": null}` no longer matches an array that is too short, because MongoDB's does not. Write `{"tags.3": {"$exists": false}}`.
- In the Java client, reading a record that lacks an `int`, `long`, `double` or `boolean` of your class is now an error, where it gave 0 or false. So is reading 2.7 as a whole number, or a number as an enum. A field with another initial value keeps it. Use `Integer` and the like for a field that may be missing, or that `Query.only` leaves out.
- In the Java client, `changes` on a view from `after` or `whenCurrent` now waits before it starts. Call it on the client itself if it should not.
- A client that you generate again from the OpenAPI file takes an idempotency key in each write. Pass a new UUID. The server does not demand one.
- A path that is empty, is in quotes, starts with `~` or `$`, or has stray punctuation is now refused, and so is a config line with no value. Such text used to name another folder. If a replica ran with `data = ~/db`, its data is in a folder called `~` under its working directory: give that folder's full path.
- A request with `Content-Range`, a `Content-Encoding` or two `Host` headers is now refused. So is `If-Match` or `If-None-Match` on a query or another call that ignored it, and a `GET` now heeds both. Leave such headers out.
- Install `deploy/tideline.service` again, since it now restarts a replica after any exit. Stop a replica with SIGTERM, because it now ignores SIGHUP.
- A depot on a new or restored disk waits for each `peer` address at which it has never found a member. Remove dead addresses from its config first.
- `import` no longer takes one CSV column's decimal mark for another's. If it now stops at `1.234` or `1,234`, give `--decimal`. It also refuses a gzip file with padding at its end, and a file of one column in which most cells hold an unquoted separator. Pack the first again, and quote the cells of the second.
- The clients' `update` refuses with 409 to remove a field that has other values in conflict. Resolve the field first.
- The clients' `resolve` refuses with 412 if a query's `fields` left out part of the field. Read the record whole first.
- The Java client refuses a value that does not fit its type, such as 200 for a `Byte` or 2 for a `Boolean`. Use a type that fits. A record pattern on `Stored` needs a ninth place, for `wholeBody`.
- A replica does not start if no authority in its own `ca.pem` has signed its certificate. Add that authority to the file.
- Plain `accept-loss` no longer takes unsigned writes, because that let a stolen train's forgery in. To answer `offers writes that nobody has signed for`, run `accept-loss --trust TRAIN`.
- Retire every member that you revoke for good. Until then it counts as a member, and roll calls wait for it.
- Load `deploy/alerts.yml` again.

### Added

- Under TLS, a stolen train can no longer pass for a depot or invent another writer's tags. [Some forgeries remain](../docs/security.md#limits). This holds once the status shows a `feature_level` of 1.
- Every replica keeps a write in its outbox until two depots have it. If a depot is destroyed, its trains deliver its last writes, however late, and no replica needs a snapshot for them. A depot that is restoring saves and confirms a train's writes at once. The status, the metrics and the status page have `unsettled_writes`, `parked_writes` and `outbox_bytes`. Retire a depot that is gone for good, since the outboxes of a fleet with one depot left grow until you do.
- The outbox is on disk twice, so damage to the log no longer costs unsent writes. `verify` checks it, and backups include it. `accept-loss` brings back the intact writes behind a loss, usually with no need for `salvage`.
- Both clients have every option of the HTTP API. That includes a key for safe retries (`idempotencyKey`, `withIdempotencyKey`), `conflicts: "any"` in TypeScript's `count`, live counts, and bookmarks and feeds of one collection in Java.
- The Java client runs on Java 17. Both clients install from the release archive, from `client-java/` and `client-js/`.
- `--http-cert` and `--http-key` serve HTTPS with a certificate that browsers trust, and reload it when it is renewed.
- `backup` and `export` write to pipes, and `-` means standard output. `restore -` and `verify -` read standard input.
- The fleet view, the depots' metrics and `deploy/alerts.yml` warn of a train's expiring certificate, low or full disk, and damaged data.
- `tideline import` takes CSV, JSON arrays, lines of plain JSON, GeoJSON, and the output of `mongodump` and `mongoexport`, also with gzip. See [Importing](../docs/import.md).

### Fixed

- A deleted record no longer comes back if damage destroys every copy of the put that its replica made just before the delete (L29).
- A value that a damaged replica replaces during its refill no longer stays as a conflict because somebody else set another field of the record meanwhile (W34).
- After the loss of the outbox, an intact write between two bad spots in the log usually no longer waits for the writes in the second spot (W14).
- A sound `revoked.pem` takes effect even while the certificate or key beside it is unusable (N420).
- A backup keeps the feature level, so a restored depot goes on demanding signatures (N421). With a backup of an earlier build, the depot works the level out from the roster.
- Both clients throw `NoAnswer` if a proxy ends a backup early, and the Java client does so for half a page too (N422).
- The Java client refuses "1e60" as a `Float`, 30 February as a `Date`, and two keys of a map that are the same number (N423).
- The crews' page no longer rounds a large integer that it writes back (N424). Neither browser page calls a write refused if the replica may have saved it (N425).
- A replica that restarts after a kill or a failed fsync no longer confirms a parcel that is not yet on its disk (N320).
- A replica on a new disk gets its idempotency keys back from a depot that is several links away or has had a power cut, and also after a restart or a refill by an earlier build (N612).
- One bad sector no longer costs idempotency keys (N5), and a full disk no longer confirms a parcel that is not durable (N320).
- A reverted machine finds its fork even if it links during a write (N470), and a neighbour that links during the repair gets both sets of writes (N471).
- With TLS, a train that is seeded from an offline member's backup can deliver that member's writes, and its own (N601).
- After the authority is replaced, trains renew their signed maps, and so can still refill a neighbour or an only depot (N600).
- Depots no longer drop a waiting train with `number out of range` (N610).
- A write during a refill can resolve a value that was saved earlier in that refill (N611).
- Records no longer vanish for a while on other replicas after large writes during a refill, and a change feed shows no false `delete` for such writes (N620).
- Importing salvaged lines no longer races with replication, which could fail the batch or stop the replica (N621).
- Conditional writes work behind a proxy that adds `-gzip` to ETags, as Apache does. The TypeScript client's `update` and `resolve` never ended there (N623).
- `tideline export` and both clients no longer take half an export for the whole behind two proxies (N624).
- A depot with a full disk can send a snapshot, and so refill the depot that its outbox is waiting for (N626).
- A healthy train with neighbours no longer advises `accept-loss --trust` in its status (N625).
- A depot that has lost a link no longer says `current` on the strength of heartbeats that were held up (N60).
- A running depot rewrites a table's unreadable footer, and so can refill a train without a restart (C57).
- A depot that is short of room no longer makes another depot rest for a second between parcels (N463).
- During an upgrade from 0.3.0, a depot no longer says `current` too early after a peer's snapshot, or on the word of an older depot that reaches the holder only through it (N312, N324).
- A train says `catching-up` while its depot's roll call is open, and moves to another depot if it can (N415).
- A train at a depot of an earlier build no longer forgets a backlog because of a wrong wall clock (N64).
- An upgraded depot passes on a distant backlog's lag until it has those writes. A retired and replaced depot ends its roll call when it hears of the retirement (N480, N418).
- `accept-loss` no longer gives up writes in a `salvage/` that can follow those it fetches. It now also waits for a depot in reach that is being filled (N630).
- During an upgrade, a train on a new disk keeps waiting for its own writes after the neighbour that named them has left (N631).
- `accept-loss` waits up to 5 s for the writes that a newly parked write follows (N323).
- A revocation no longer makes a train that was rolled back, or whose disk takes no writes, bring back deleted records.
- A replica that was rolled back no longer stops `restoring` before it has the writes of its own that a peer has named, even if that peer is a depot that has restarted since.
- A fleet's only depot catches up on a new disk, even if its trains' unsent writes do not fit there twice.
- With TLS, a train that is restored from a backup, or loses its outbox, can still refill a depot that has lost writes.
- A stolen train's delete of values that have yet to be written is held back (S16). `waiting_for` names writes that wait for a signature at both ends, with the new reason `signature` (N361), and `accept-loss --trust` covers only the certificate that offered them (N360).
- During an upgrade, a replica saves its recent writes from a revoked thief's snapshot that claims unused ticks, also after a clean stop (S1, W46). Unlike 0.3.0, it does not save those of a run that crashed.
- Replacing a depot's key during an upgrade no longer ends the wait for its backlog (N280).
- `tideline certs issue` keeps a certificate's `--host` names and validity when it rotates the key.
- A replica on an empty disk no longer denies writes that only an absent train or depot holds. A new train is served at a depot that is cut off.
- Replacing a depot no longer holds up other replicas or costs them snapshots. Its trains move to another depot meanwhile, and a depot stays `current` while a train uploads.
- After damage, no replica shows a new write before its writer's earlier ones, or beside the values that it replaced.
- Selectors with a number in the path now answer as MongoDB does when they meet null, a nested array, or a member that is named by digits.
- A typed Java read names the record and the field that do not fit its class. `skippingMistyped` lets a query go on past such records.
- `backup --overwrite` and `export --overwrite` write through a symbolic link, where they replaced the link and left the old file.
- A `PUT` with `Content-Range` is no longer saved as if it were whole. `HEAD` no longer claims a length of 0, answers have a `Date`, and a request may name a whole URL.
- A full disk and a lost file are recognised whatever the host's language.
- A data folder with an emoji in its path is refused with that reason. Its sound store used to be set aside as damaged.
- A replica with an older revocation list now always learns the newer one from a linked peer.
- A replica dials every address of a peer's name, and links come up over round trips of more than 2.5 s.
- `TIDELINE_TOKEN` may contain `$`, and an empty variable counts as unset. The commands and the Java client take host names with underscores.
- Import, config, token and certificate files may start with a byte-order mark, or be in UTF-16. An import or config file in another encoding is refused with that cause, and `import` takes `--encoding`.
- An import names a refused line by its number in the file, and saves every line before it. It prints `--skip` after Ctrl-C too.
- `import` checks the ends of gzip files and the checksums of MongoDB archives, follows links in a dump, and refuses a dump that lacks a file. It reads quoted names after spaces, and keeps the digits of numbers beside Extended JSON.
- A replica no longer says `current` early when its backlog's depot changes its roster entry, when it is killed in a catch-up, when a replaced depot took writes while cut off, or behind a chain of depots. `current_as_of_millis` follows the depot that it is furthest behind.
- A retry with an `Idempotency-Key` is recognised whatever the order or spacing of its JSON, after a passing read error, and after a kill while restoring. Both clients' index calls, and the crews' page, send a key.
- A `keep` write spares its own replica's conflicting value unless it names it. A limit applies until every member is upgraded. Java's `resolve` notices a change in a member that the caller's class lacks.
- `accept-loss` first fetches what the replicas in reach hold, so it can take as long as a snapshot. It copies no write twice, values that return afterwards are removed if they had been replaced, and a roll call that it ended stays closed.
- A damaged replica's writes follow a snapshot that it is installing, and follow a stamp from far ahead only in that stamp's own record. A log that is refilled on a nearly full disk keeps its unsent writes.
- A machine that restarted between its snapshot and its revert no longer loses the writes that it made after the revert.
- A replica with a full disk drops its settled parcels and catches up by itself. Depots with large outboxes converge after a partition, and keep their logs. A write that got 507 on Btrfs no longer appears later.
- A replica that has lost its outbox calls no earlier write settled without proof, and the outbox is found whatever the host's language.
- A backup that is taken under load has the parcels of all its unsettled writes. A folder whose restore was interrupted is refused. With TLS, a restored depot takes back the writes of a train that has restarted since.
- Roll calls end beside two copies of a depot, and after a depot is wiped several times. Snapshots finish even if parcels use up `--uplink`.
- The feature level waits for trains that carry unsigned writes, for 0.3.0 trains that list no depot, and for revoked members until they are retired. Every train must therefore link once after the last depot gets a certificate with its role.
- Neighbours no longer compare the same writes on every link.
- A path of many numbers no longer lets one small query or index run a replica out of memory.
- A revocation survives a restore, a full disk, a read error and a change of the certificate folder. A running Java client refuses a revoked or expired replica before each request.
- An error in the config file no longer quotes a secret, and an id cannot fake a row in a command's output.
- A Java client's open streams no longer block its writes. TypeScript's feeds resume in a tunnel, and its export of an empty replica ends without an error.
- Backups carry idempotency keys, and a peer keeps copies of them, so a retry is recognised after a restore or on a new disk.
- A patch during a refill no longer erases fields that were patched earlier in it. A value that a damaged train replaces no longer returns as a conflict after a long absence.
- No replica forgets a backlog, or waits for a lost one, because a depot's clock was wrong. An empty depot serves clients once its first links are up, which takes up to 5 seconds. `current_as_of_millis` no longer covers writes that are still crossing a link.
- A roll call asks members whose keys were replaced, and members that a proxy or a DNS name may have led to the replica. A passing train no longer sends a newly replaced depot back to `restoring`.
- A replica asks its other depots for a delta before it takes a snapshot, which starts 1 to 5 seconds later. A cut compacted transfer stays compacted, and a depot that caught up last offers one. A train keeps its part of a snapshot while it writes, and when it moves to a depot that is a little behind.
- Parcels resume after a cut. With TLS, short stays deliver carried writes and keep their proofs, a depot that is far behind saves a train's own writes at once, and a long round trip no longer slows parcels. A train compares the writes that a neighbour delivered for it in a few round trips.
- With TLS, a train's own writes reach its depot even if they survive only in its store, as after restoring a backup of 0.3.0. Trains refill an only depot that is replaced during an upgrade, and a neighbour's writes are signed again after the authority is replaced.
- During an upgrade, a train sends its own writes to a depot before it installs a neighbour's snapshot that claims them. A half-received snapshot is discarded when a train that sent part of it is revoked.
- `accept-loss` waits for all that linked peers are delivering, frees parked writes that wait for each other, and never gives one tag to two writes. With `salvage` and `import`, it saves a stranded write once, in any order on the damaged replica.
- `salvage` no longer brings deleted records back when a store has lost only its `MANIFEST`. `verify` creates nothing, and reports the parts that a folder lacks.
- A power cut or a passing read error no longer costs a train its store or its reads. A replica that was killed in an install starts on a full disk, and a depot with millions of clocks starts sooner.
- Two full depots converge, and may keep part of their outboxes in one copy meanwhile. A small log no longer causes one snapshot after another, and may exceed `--log-max-size` until the peer has caught up. A crowd's snapshots fill `--uplink`.
- `accept-loss` no longer brings a record back by reissuing its delete first, or by ignoring a delete that 0.3.0 took after damage. A refill takes the intact writes in its own old log, even after a client has written meanwhile.
- A reverted train regains its first writes when a neighbour shows it the fork. A slow handshake no longer lets a depot say `current` early.
- A machine that is reverted beyond `--reclaim-after` keeps its new writes through a restart or damage, if any value that it wrote under the same tags still stands. It is not `current` until it has both sets. Neighbours, a depot that dials nobody and a depot that was cut off now get both sets too (L17, N204).
- A train no longer waits for a backlog that a reverted depot has lost (N256).
- Intact writes between two bad spots of a log are no longer parked, or reissued out of order. A write during a refill resolves a value that `accept-loss` reissues, and keeps its replica's conflicting value in a mixed fleet.
- A retry is recognised after `accept-loss` has reissued its write. A train on a new disk also waits for the neighbours that list it.
- In a browser, an export or a backup whose connection closes before its first byte no longer passes for an empty one.
- One cut during a train's search for a delta no longer costs it a snapshot.
- `/health` answers 503 on a stalled disk. Slow queries no longer delay a read of a large record by its id.
- Both clients notice within 30 seconds that a live query's connection is lost. TypeScript's `resolve` throws rather than write back a rounded integer. The Java client's open streams stop following a revoked replica, and it throws `NoAnswer` if a refused retry may have been saved before.
- The alerts fire for damage that a start has already mended, and for a scrub that has never finished a pass.

## 0.3.0

Commit `2329f324`. This release makes replicas safer after disk damage, lost disks, rollbacks and stolen keys. It opens the folders and backups of 0.1.0 and 0.2.0, and links with both.

### Upgrade steps

- Start a **new** fleet with `--new-fleet`, once, on one depot. An empty depot without it stays `restoring` until it has caught up from a peer. Existing folders need nothing.
- If two fleets share one certificate authority, give every replica its `--fleet` before you upgrade. A replica with a certificate no longer learns that name from a peer.
- Retire every depot that is gone for good, with `tideline fleet --retire`. A depot that is cut off from all other depots now reports `offline`, as do its trains, and a depot on a new or restored disk waits for every other depot.
- A depot that lists no peer, and met other depots under 0.1.0, reports `offline` until one links. If it is the only depot, run `tideline fleet --retire unnamed-depot`.
- A folder in which an earlier release left writes in `salvage/` starts as `restoring`, and may need `tideline accept-loss`. Do not go back to an earlier release while a folder has `salvage/`.
- If a replica has met a stolen train, or has logged that a peer holds other writes under its tags, stop it and delete `indexes/` once. Its indexes may hold deleted values.
- If `tideline certs issue` has ever met a full disk, repeat every revocation that was made since.
- Upgrade a replica before you use `status --until-synced` on it, or import the output of `tideline salvage` into it. That import now needs an admin token. Run `accept-loss` first, on the same replica.
- A `restoring` replica answers 503 to lists, queries, exports, backups, conditional writes and most reads by id. For the old behaviour, pass `?allow_partial=true` (`--allow-partial`, `allowingPartial()` or `allowPartial`).
- Scripts that check exit codes: a write that is refused with 503 now exits with 1, not 4. `-h` or `--help` among a command's operands exits with 2.
- Input that used to be ignored or silently changed is now an error:
  - In HTTP: an empty `wait_for`, `"if_match":null`, a condition on an index, a query or index that is not UTF-8, a path before `/v1/records`, and a case-insensitive `$regex` class with letters beyond U+1044F.
  - In commands: arguments that are not UTF-8, and unknown keys or `"op":null` in an import.
  - In the Java client: `ifUnchanged(null)`, NaN, infinities, a `Pattern` in a selector, and a second wait on one view.
  - In the TypeScript client: unknown options, `ifMatch: undefined`, NaN, invalid dates, `Set`, `Map`, and `undefined` in a selector.

### Added

- Writes take an `Idempotency-Key`, which survives restarts and power cuts. The TypeScript client sends one.
- `waiting_for`, in the status and in 503 answers, says which writes a replica lacks. `tideline accept-loss` (`POST /v1/accept-loss`) ends a wait for writes that are gone.
- A clean stop hands its last writes to a peer, for up to 15 s, and logs `handed over` if it did.
- `tideline salvage` also reads damaged stores. Importing its output has the same effect as the original writes, including their conflicts.
- Batch lines and change events have `nulls`, so that a `null` which is chosen in a conflict stays a value.
- Links without TLS have checksums.

### Changed

- A replica remembers which writes it lacks across restarts, and is not `current` without them. A train that has had a depot reports `offline` if it is started with no `--peer`.
- `status --until-synced` passes only once another depot holds every write that the replica holds, whoever made it. `unsent_writes` includes writes in `salvage/`.
- A data folder that was copied into place starts as `restoring`.
- A bad block in the store fails only the requests that need it, with 503, and the store is refilled from a peer. Damage to the log deletes nothing. A replica starts on a full disk.
- `resolve`, in both clients and on the status page, gets 412 if another value arrived after the record was read. The clients report a proxy's error, or an answer that was cut short, as `NoAnswer`.
- Every answer has `Cache-Control: no-store`.
- A write to a huge record delays only other writes to that record.
- A train that lists only neighbours can take a snapshot from one, and reclaims tombstones.
- Revoking a name revokes all of its keys. The Java client and the commands refuse revoked certificates. `certs init` refuses to overwrite an authority.
- The lineage stays in memory, and takes about 60 MB a year in a fleet of 2,400.

### Fixed

- Many ways in which disk damage, a full disk, a reverted machine, a wrong wall clock or a stolen train could lose writes, bring back deleted records or stop a replica. [Some remain](../docs/known-issues.md).
- Wrong query results from a `$regex` with alternatives or from an unreadable index file, and skipped or repeated events in a slow client's change feed.
- A depot could run out of memory when many trains uploaded at once, and slow trains could starve healthy ones.

## 0.2.0

It opens 0.1.0's data folders and backups as they are, and links with it in both directions, so a fleet is [upgraded](../docs/runbook.md#rolling-upgrades) one replica at a time.
A folder can go back to 0.1.0 until a record passes 256 KB, and after that by way of a backup. Once tombstones have been reclaimed, neither can.

### Added

- Queries, live queries and indexes, with `_id` and `"conflicts":"any"` in selectors. An index is ready as soon as its replica is current.
- The selectors `$regex`, `$elemMatch`, `$all`, `$size`, `$not` and `$nor`.
- A conflict says who wrote each value, and when (`winners`, `written_at_millis`).
- Feeds and live queries can be opened as WebSockets, so that many tabs do not use up a browser's connections.
- Conditional writes, with `ETag` and `If-Match`.
- Compacted transfers for gaps that would take too long write by write (`--catch-up`), snapshots that are prepared ahead, and transfers that go on after a cut, a restart or a change of depot.
- A depot schedules its own link (`--uplink`), and sends waiting trains to a depot with room.
- Trains that stand together can serve each other (`--neighbour`).
- Old tombstones are reclaimed (`--reclaim-after`).
- Any depot shows [the whole fleet](../docs/fleet-view.md), across restarts: `GET /v1/fleet`, `tideline fleet`, its page and its metrics.
- A release has a version, which `tideline --version`, the status, the metric `tideline_release` and the log give.
- The archive has its own Java runtime, and the TypeScript client.
- Every command that calls a replica takes `--config`, and finds the address, the authority and a token there.
- Revocation of certificates, background scrubbing, `--allow-origin`, `--isolated`, and a TypeScript client.

### Changed

- `absent` in a depot's status lists the replicas that no depot has a link to, and outlasts restarts. `tideline_fleet_seconds_until_snapshot` replaces `tideline_absent_seconds_until_snapshot`.
- Everything that a client sends, other than a record's write, has [a limit](../docs/limits.md#requests).
- A PATCH that is sent as `application/merge-patch+json` and has a nested object gets 415. It used to replace that object whole, against what its type says.
- Derived data gives way before a write is refused for a full disk.
- The OpenAPI file suits openapi-generator's TypeScript and Python clients. The calls themselves are as they were.
- Backups and exports are readable only by their owner, and replace a file only with `--overwrite`. A nightly job that reuses one name needs that flag.
- A data folder that `serve` or `restore` makes is open only to its owner.

## 0.1.0

The first release, at commit `9e0b540`: records that merge field by field, catch-up by delta or snapshot, the change feed, TLS and tokens, backups, the status page and the Java client.
