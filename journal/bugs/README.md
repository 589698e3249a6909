# The bugs

Each bug has one file, whose `Status` line decides its place below. A title says what first went wrong, so for a bug that is partly fixed, read what is left. [This table](../bugs.md#the-known-issues) leads here from the known issues.

## Open

- [C54](C54-storm-outlasts-the-minute-at-a-slow-depot.md). A storm's uploads outlast the minute at a depot that is short of cores
- [N341](N341-signatures-are-lost-with-the-outbox.md). A neighbour's writes lose their signatures with the carrier's outbox
- [N632](N632-one-copy-of-a-train-answers-for-the-other.md). One copy of a train answers a roll call for the other
- [N803](N803-empty-disk-refuses-updates.md). An empty disk refuses updates until its first link
- [N864](N864-losing-reset-is-shown-without-increments.md). The losing reset of a counter is shown without its increments
- [N866](N866-young-store-and-bad-scope-file-empty-a-train.md). A crash and a damaged file `scope` empty a young train
- [N997](N997-field-name-of-0.4.0-is-taken-for-a-part.md). A field name of 0.4.0 is taken for a part of a set
- [N1061](N1061-tablet-delete-misses-after-accept-loss-without.md). A tablet's delete removes nothing after `accept-loss --without`

## Partly fixed

- [C26](C26-batch-of-small-puts-is-refused-with-room.md). A batch of under 1 MB gets 413 with the disk empty
- [L17](L17-reverted-machine-reuses-tags.md). A machine that is reverted together with its memory reuses tags
- [L29](L29-imported-salvage-undoes-a-later-write.md). An imported write from `salvage` undoes a later or a concurrent one
- [N3](N3-accept-loss-copies-writes-that-a-train-holds.md). `accept-loss` copies writes that a train holds, and deleted records come back
- [N31](N31-passing-train-sends-a-replaced-depot-back-to-restoring.md). A passing train sends a replaced depot back to restoring
- [N72](N72-write-that-only-a-store-holds-never-leaves.md). A write that only a train's store holds never leaves it
- [N94](N94-small-log-causes-one-snapshot-after-another.md). A small log causes one snapshot after another
- [N110](N110-full-depots-never-converge.md). Two depots whose disks are both full never converge
- [N246](N246-neighbours-single-writes-can-miss-the-minute.md). Neighbours' single writes can take over a minute to reach a depot
- [N344](N344-empty-depot-has-no-room-for-a-snapshots-parcels.md). An empty depot has no room for the parcels of a train's snapshot
- [N362](N362-thief-answers-a-roll-call-for-another-train.md). A thief answers a roll call for another train
- [N363](N363-thief-frees-a-carried-write-from-its-needs.md). A thief has a carried write shown ahead of the writes that it followed
- [N463](N463-full-depots-stall-half-way.md). Two full depots stall half way to converging
- [N628](N628-accept-loss-does-not-wait-for-a-restarted-depots-trains.md). `accept-loss` does not wait for a restarted depot's trains
- [N850](N850-roll-call-waits-for-a-forgotten-disk.md). A train's roll call waits for a depot's disk that only trains remember
- [N852](N852-parcels-overtake-earlier-writes.md). A train's parcels overtake its earlier writes, and stay parked if its disk is lost
- [N855](N855-image-of-a-roll-call-ends-the-wait-for-own-writes.md). A depot that is rolled back into a roll call stops waiting for its own writes
- [N859](N859-lost-writes-never-reset-a-copy.md). A copy that has seen lost writes is never reset
- [S1](S1-forged-snapshot-erases-unsent-writes.md). A forged empty snapshot erases every record in the fleet
- [S16](S16-thiefs-delete-kills-later-writes.md). A thief's delete does away with an honest writer's later writes
- [W2](W2-one-bad-block-empties-a-train-in-a-tunnel.md). One bad block empties a train in a tunnel
- [W13](W13-one-wrong-clock-breaks-latest-for-good.md). One write from a clock that is years ahead spoils `latest` for good
- [W14](W14-salvaged-write-overtakes-what-it-followed.md). A salvaged write is shown, and spreads, without one that its author had read
- [W16](W16-old-disk-answers-with-replaced-values.md). An old disk answers with replaced values until a peer tells it that it is old
- [W24](W24-replaced-depot-takes-the-word-of-an-offline-fellow.md). A replaced depot takes the word of a fellow that was offline until they linked
- [W33](W33-imported-salvage-is-applied-a-second-time.md). Salvaged writes that were imported are applied a second time
- [W66](W66-blind-reset-keeps-increments.md). A blind reset keeps increments that it had seen
- [W70](W70-forked-counter-has-no-exact-sum.md). A counter that both sets of a fork add to may have no exact sum

## Fixed, or no bug

- [C1](C1-upload-storm-kills-depot.md). The brief's own storm puts a depot in a crash loop
- [C2](C2-unreadable-log-sector-stops-depot.md). One unreadable sector makes a crash loop
- [C3](C3-eight-weak-trains-starve-a-healthy-one.md). Eight weak trains starve a healthy one at an idle depot
- [C4](C4-slow-train-blocks-other-trains-uploads.md). A slow holder keeps the catch-up permit
- [C5](C5-joined-blocks-outgrow-a-frame.md). Valid PUTs put the sender in a crash loop
- [C6](C6-full-depot-keeps-its-trains.md). A train never leaves a depot whose disk is full
- [C7](C7-full-disk-prevents-start-once-lineage-has-grown.md). A replica on a full disk cannot start
- [C8](C8-index-on-long-arrays-runs-out-of-memory.md). An index on long arrays runs the replica out of memory
- [C9](C9-index-merges-the-same-rows-for-ever.md). An index merges the same rows for ever
- [C10](C10-wiped-train-drowns-in-lineage.md). In an old fleet, a replaced train that writes before it links never catches up
- [C11](C11-a-restart-elsewhere-parts-two-neighbours.md). A restart elsewhere stops two neighbours exchanging writes
- [C12](C12-prepared-transfer-stuck-between-tunnels.md). A train on a slow link between tunnels never gets another write
- [C13](C13-damage-beside-a-snapshot-kills.md). Damage that is found beside a snapshot ends the process
- [C14](C14-failed-optional-work-stops-replica.md). One failed write of derived data ends the process
- [C15](C15-lagging-streams-cut-healthy-train.md). Lagging live streams cut every link
- [C16](C16-handshake-storm-never-ends.md). A storm of handshakes feeds itself
- [C17](C17-snapshot-spool-eats-depots-log.md). A depot's own snapshot spool costs it its log, and gives clients 507
- [C18](C18-one-deep-record-stops-every-export.md). One deep value of 2 KB breaks `export`, `scan` and `get` at every replica
- [C19](C19-rotten-staged-file-costs-the-store.md). A rotten staged file costs the whole sound store
- [C20](C20-damaged-store-block-prevents-every-start.md). One flipped bit prevents every start
- [C21](C21-passing-full-disk-pauses-snapshot.md). A moment of full disk stops a snapshot for up to 30 minutes
- [C22](C22-interrupted-snapshot-starts-over-for-ever.md). An interrupted whole snapshot starts over for ever
- [C23](C23-ascending-ids-exhaust-open-files.md). Ids that only ascend use up the open files
- [C24](C24-passing-quota-error-refuses-writes-for-good.md). One quota error gives 507 until a restart
- [C25](C25-stale-lease-fills-depots-disk.md). A lease that is renewed for ever fills the disk, and clients get 507
- [C27](C27-small-disk-never-recovers.md). A small disk fills with replaced values, and never recovers
- [C28](C28-writes-to-a-huge-record-hold-up-all-others.md). One batch holds up every write for 32 to 47 s
- [C29](C29-slow-patterns-starve-long-reads.md). Six slow patterns starve every long read
- [C30](C30-torn-manifest-record-costs-the-whole-store.md). A torn, unsynced MANIFEST record costs the whole store
- [C31](C31-train-behind-its-neighbours-cutoff-never-converges.md). A train that lists only a neighbour never converges
- [C32](C32-load-causes-compacted-transfer.md). Load causes a compacted transfer
- [C33](C33-full-link-falls-silent.md). Healthy links fall silent on a full link with a short queue
- [C34](C34-boot-with-a-wrong-clock-empties-the-log.md). One boot with a wrong wall clock empties a depot's whole log
- [C35](C35-queue-at-a-narrow-link-delays-confirmations.md). At a narrow link, a queue of trains ends late, and those that wait are slow to have their writes confirmed
- [C36](C36-mixed-star-stays-restoring.md). A half-upgraded star of depots can stay `restoring`, though a train is sound
- [C37](C37-full-depot-cuts-a-healthy-train.md). A depot with a full disk cuts a healthy train again and again
- [C38](C38-block-that-turns-out-to-be-held-kills-its-sender.md). A block that turns out to be held kills its sender
- [C39](C39-dead-address-keeps-all-depots-restoring.md). A dead address keeps depots that have all lost their disks `restoring`
- [C40](C40-index-replay-runs-a-small-heap-out-of-memory.md). Indexes that replay large records run a small heap out of memory
- [C41](C41-seeded-train-names-a-retired-depot.md). A train that was seeded from a depot's backup names a retired depot for ever
- [C42](C42-behind-nginx-updates-never-end.md). Behind nginx, `update` never ends, and a live query shows nothing
- [C43](C43-wiped-engine-never-gets-its-writes-back.md). A train on a new disk never gets its own writes back from a neighbour that has no depot
- [C44](C44-queries-that-wait-for-a-replay-hold-up-every-scan.md). Queries that wait for an index's replay hold up every scan
- [C45](C45-start-with-lost-writes-slows-a-simulated-replica.md). After a start with lost writes, a simulated replica acts only twice a second
- [C46](C46-browser-feed-ends-when-its-ticket-meets-a-restart.md). A browser's feed ends for good when its ticket meets a restart
- [C47](C47-train-with-no-depot-never-reclaims.md). A train that lists no depot never reclaims tombstones
- [C48](C48-failed-manifest-fsync-empties-a-train.md). One failed fsync of the MANIFEST empties a train in a tunnel
- [C49](C49-rewritten-tokens-file-locks-clients-out.md). A tokens file that is rewritten in place locks every client out
- [C50](C50-damaged-fellow-keeps-out-the-train-that-could-refill-it.md). A damaged fellow's snapshot keeps out the train that could refill it
- [C51](C51-store-does-not-outlast-a-passing-shortage.md). A passing lack of descriptors ends the process, and an `Error` ends background work for good
- [C52](C52-import-refuses-a-record-of-many-nulls.md). `import` refuses a record of many nulls
- [C53](C53-full-disk-strands-salvaged-writes.md). Intact unsent writes wait in `salvage/` while the disk is full
- [C55](C55-power-cut-gives-a-restored-folder-back-to-root.md). A power cut gives a restored folder back to root
- [C56](C56-roots-salvage-keeps-the-service-from-starting.md). After root has run `salvage`, the service cannot start
- [C57](C57-unreadable-footer-at-a-depot-stops-a-refill.md). An unreadable footer at a depot stops a train's refill
- [C72](C72-lost-file-answers-503-for-ever.md). A file that died with its author answers 503 for ever
- [L1](L1-until-synced-passes-on-the-only-copy.md). `status --until-synced` passes on the only copy, and the runbook then wipes it
- [L2](L2-synced-while-only-copies-wait-in-salvage.md). A train says `current`, 404 and "0 unsent" while its own saved writes wait in `salvage/`
- [L3](L3-second-fault-loses-unsent-writes.md). Mending a damaged log deletes the sound copy of unsent writes
- [L4](L4-destroyed-log-end-gives-false-404.md). A lost end of the log goes unnoticed
- [L5](L5-sound-store-is-set-aside-with-the-only-copies.md). Losing `log/` loses the unsent writes in a sound store
- [L6](L6-restoring-replica-answers-with-nothing.md). A restoring replica says that nothing exists
- [L7](L7-resolve-destroys-an-unseen-value.md). `resolve` destroys a value that nobody was shown
- [L8](L8-crew-page-overwrites-a-logged-defect.md). The crews' page overwrites a logged defect
- [L9](L9-java-condition-vanishes-without-an-etag.md). `ifUnchanged(record.etag())` makes no condition
- [L10](L10-refused-write-exits-as-saved.md). A refused write exits with the code for "saved all the same"
- [L11](L11-command-line-merges-ids-in-a-missing-locale.md). The command line merges ids, and spoils text
- [L12](L12-depot-refuses-a-trains-only-copies.md). A depot refuses a train's only copies for six hours
- [L13](L13-unsent-is-zero-beside-an-emptied-peer.md). `unsent_writes` stays 0 when the only peer that confirmed comes back empty
- [L14](L14-second-process-cuts-a-live-log.md). A second process cuts a live log
- [L15](L15-export-is-renamed-before-it-is-on-disk.md). `export FILE` renames without syncing
- [L16](L16-replaced-depot-loses-its-last-writes.md). "Replacing a depot", done word for word, loses its last writes
- [L18](L18-overlapping-backups-leave-an-empty-file.md). Two overlapping `backup --overwrite` commands leave an empty file
- [L19](L19-import-drops-a-misspelt-condition.md). `import` drops a key that it does not know
- [L20](L20-flipped-manifest-bit-deletes-the-store.md). One flipped bit in the MANIFEST makes RocksDB delete the store's sound tables
- [L21](L21-id-that-starts-with-dash-h-exits-as-saved.md). A write to an id that starts with `-h` exits with 0, and saves nothing
- [L22](L22-invalid-date-removes-a-field.md). In `client-js`, a patch with an invalid date removes the field
- [L23](L23-answer-cut-in-its-headers-empties-an-export.md). An answer that is cut in its headers empties an export
- [L24](L24-choosing-a-null-removes-the-field.md). Choosing a conflicting value of `null` removes the field
- [L25](L25-power-cut-empties-what-salvage-printed.md). A power cut empties what `salvage` has printed
- [L26](L26-salvage-prints-a-put-that-erases-other-fields.md). `salvage` prints a patch as a put, which erases other fields
- [L27](L27-empty-idempotency-key-drops-a-write.md). An empty `Idempotency-Key` drops a write
- [L28](L28-salvage-skips-sound-blocks-between-two-bad-ones.md). Salvage skips sound blocks between two bad ones
- [L30](L30-hand-over-to-a-depot-that-has-found-damage.md). A hand-over passes to a depot that has found its store damaged
- [L31](L31-earlier-handed-over-passes-for-the-last-stop.md). An earlier stop's `handed over` passes for the last
- [L32](L32-store-is-deleted-on-a-damaged-peers-word.md). A store that was set aside is deleted on a damaged peer's word
- [L33](L33-log-is-cut-beside-a-damaged-store.md). The log is cut beside a store that is known to be damaged
- [L34](L34-crews-rating-settles-a-line-that-nobody-chose.md). A crew's rating settles a line that nobody chose
- [L35](L35-salvage-passes-over-a-refused-sector.md). `salvage` passes over a refused sector in silence
- [L36](L36-second-salvage-leaves-out-what-was-never-printed.md). A second `salvage` leaves out what was never printed
- [N1](N1-retry-in-another-spelling-is-saved-twice.md). A keyed retry is saved twice if its JSON is in another order
- [N2](N2-write-erases-its-replicas-own-conflict.md). A write erases its own replica's conflicting value, unseen
- [N4](N4-reissued-writes-are-copied-again.md). Reissued writes stay parked, and are copied again
- [N5](N5-read-error-drops-idempotency-keys.md). A passing read error drops idempotency keys
- [N6](N6-retry-after-a-restore-is-saved-twice.md). A retry after a restore is saved twice
- [N7](N7-import-misreads-ordinary-files.md). `import` misreads ordinary files
- [N8](N8-refused-write-comes-back-on-btrfs.md). A write that got 507 during a refill appears later
- [N9](N9-value-replaced-on-a-damaged-train-comes-back-as-a-conflict.md). A value replaced on a damaged train comes back as a conflict
- [N10](N10-java-client-makes-up-values.md). The Java client reads a value that does not fit as another value
- [N11](N11-lost-outbox-passes-for-settlement.md). A depot that has lost its outbox calls writes settled
- [N12](N12-train-of-a-new-depot-forgets-its-backlog.md). A train that was linked while its depot finished restoring forgets its backlog
- [N13](N13-killed-train-forgets-a-backlog-that-had-grown.md). A train that is killed forgets a backlog that had grown
- [N14](N14-train-drops-its-backlog-when-two-depots-meet-again.md). A train drops its backlog when two depots meet again
- [N15](N15-depot-says-current-without-a-replaced-depots-writes.md). A depot says `current` without the writes of a replaced depot
- [N16](N16-full-train-keeps-its-settled-outbox.md). A train whose disk has filled never lets its settled outbox go
- [N17](N17-parted-depots-wait-for-each-other.md). Two depots that were parted for long never converge
- [N18](N18-replaced-depot-never-restores-beside-a-large-outbox.md). A replaced depot never restores beside a large outbox
- [N19](N19-spent-share-passes-for-a-full-disk.md). A cut-off depot cuts its log with room to spare
- [N20](N20-backup-under-load-lacks-parcels.md). A backup that is taken under load lacks some parcels
- [N21](N21-restored-depot-refuses-a-restarted-trains-writes.md). A restored depot refuses the writes of a train that has restarted
- [N22](N22-unsent-writes-in-an-old-backup-never-leave-the-restored-train.md). Unsent writes in an old backup never leave the restored train
- [N23](N23-only-depot-replaced-during-an-upgrade-stays-empty.md). An only depot that is replaced during an upgrade stays empty
- [N24](N24-carried-writes-never-cross-a-link-that-comes-and-goes.md). Carried writes never cross a link that comes and goes
- [N25](N25-short-stays-never-deliver-a-cut-off-depots-writes.md). Short stays never deliver a cut-off depot's writes
- [N26](N26-restoring-depot-does-not-save-a-trains-own-write.md). A restoring depot does not save a train's own write
- [N27](N27-parcels-crawl-on-a-link-with-a-long-round-trip.md). Parcels crawl on a link with a long round trip
- [N28](N28-train-idles-for-minutes-after-a-neighbour-carried-its-writes.md). A train idles after a neighbour carried its writes
- [N29](N29-replacing-a-depot-costs-a-train-in-a-tunnel-a-snapshot.md). Replacing a depot costs a train in a tunnel a snapshot
- [N30](N30-roll-call-opens-again-after-a-restart.md). A roll call that `accept-loss` ended opens again after a restart
- [N32](N32-passing-read-error-stops-a-trains-reads-for-the-whole-tunnel.md). A passing read error stops a train's reads for the whole tunnel
- [N33](N33-retry-is-refused-until-a-restoring-train-links.md). A keyed retry is refused until a restoring train links
- [N34](N34-retiring-a-depot-whose-clock-was-ahead-leaves-its-train-waiting.md). Retiring a depot whose clock was ahead leaves its train waiting
- [N35](N35-change-of-language-hides-the-outbox.md). A change of the JVM's language hides the outbox
- [N36](N36-health-says-writes-can-be-saved-on-a-stalled-disk.md). The health check says that writes can be saved on a stalled disk
- [N37](N37-slow-queries-hold-up-a-read-by-id.md). Slow queries hold up a read by id
- [N38](N38-one-small-query-stops-a-replica.md). One small query runs a replica out of memory
- [N39](N39-restored-depot-forgets-a-revocation.md). A restored depot lets a revoked train in
- [N40](N40-full-disk-forgets-a-revocation.md). A replica with a full disk forgets a revocation at a restart
- [N41](N41-old-certificates-put-back-undo-a-revocation.md). Putting the old certificates back undoes a revocation
- [N42](N42-java-client-goes-on-using-a-revoked-replica.md). A running Java client goes on sending its token to a revoked replica
- [N43](N43-replacing-the-authority-strands-a-trains-writes.md). Replacing the authority strands a train's writes
- [N44](N44-cut-compacted-transfer-fetches-the-next-tunnel-write-by-write.md). A train fetches the rest of a cut compacted transfer write by write
- [N45](N45-depot-that-caught-up-last-offers-no-compacted-transfer.md). The depot that caught up last offers no compacted transfer
- [N46](N46-trains-own-writes-make-its-whole-snapshot-start-again.md). A train's own writes make its whole snapshot start again
- [N47](N47-power-cut-in-a-flush-empties-a-train-in-a-tunnel.md). A power cut in a flush empties a train in a tunnel
- [N48](N48-passing-error-in-looking-up-a-file-empties-a-train.md). A passing error in looking up a file empties a train
- [N49](N49-train-killed-in-an-install-cannot-start-on-a-full-disk.md). A train killed in an install cannot start on a full disk
- [N50](N50-error-prints-a-secret.md). An error prints a secret if the file of tokens is given as `--config`
- [N51](N51-id-fakes-a-row.md). An id can fake a row in the commands' output
- [N52](N52-interrupted-restore-passes-for-a-whole-one.md). An interrupted restore passes for a whole one
- [N53](N53-foreign-certificate-replaces-the-good-one.md). A certificate of another authority replaces a replica's good one
- [N54](N54-index-audit-fails-its-own-check.md). The audit of indexes fails its check of itself
- [N60](N60-depot-in-a-chain-says-current-too-early.md). A depot in a chain says `current` too early
- [N61](N61-current-as-of-covers-writes-that-are-missing.md). `current_as_of_millis` covers writes that are missing
- [N64](N64-earlier-run-ends-a-later-runs-backlog.md). An earlier run of a depot can end a later run's backlog
- [N65](N65-train-waits-for-a-lost-backlog.md). A train waits for a lost backlog if its holder's clock has gone back
- [N70](N70-blind-write-misses-a-snapshot.md). A blind write is shown without a snapshot that its writer had shown
- [N71](N71-revoked-trains-half-snapshot-stays-staged.md). A revoked train's half-sent snapshot stays staged
- [N73](N73-old-childs-snapshot-is-installed-over-an-unsent-write.md). An old child's snapshot is installed over an unsent write
- [N80](N80-seed-depends-on-the-size-of-the-heap.md). A seed unfolds differently on another computer
- [N81](N81-roll-call-beside-two-copies-of-a-depot-never-ends.md). A roll call beside two copies of a depot never ends
- [N82](N82-later-clock-hides-reused-tags.md). A machine that restarted before its revert loses its new writes
- [N83](N83-blind-write-is-not-counted-as-unsent.md). `unsent_writes` leaves out a blind write for a moment
- [N84](N84-log-that-was-refilled-in-part-drops-unsent-writes.md). A log that was refilled in part drops unsent writes
- [N85](N85-writes-given-back-in-parcels-stay-unsent.md). Writes that a depot gives back in parcels count as unsent
- [N86](N86-train-ignores-a-roll-call-of-an-earlier-generation.md). A train ignores a roll call if it knows of a later, dead disk
- [N87](N87-parcels-starve-snapshots.md). Parcels use up `--uplink`, and no snapshot finishes
- [N88](N88-answer-to-a-roll-call-is-not-repeated.md). An answer to a roll call that cannot count is not repeated
- [N89](N89-write-waits-a-second-after-a-refill.md). A write waits for over a second after a refill
- [N90](N90-loss-accepted-at-a-train-does-not-reach-its-depot.md). Under TLS, writes that `accept-loss` frees at a train stay hidden elsewhere
- [N91](N91-accept-loss-lets-a-linked-thiefs-forgery-in.md). `accept-loss` lets a linked thief's forgery in
- [N92](N92-verdict-counts-a-write-that-the-depot-holds.md). A train on an old disk sends its depot a write that the depot holds
- [N93](N93-later-write-keeps-a-reverted-train-from-its-new-store.md). A reverted train keeps its wrong store, and says `current`
- [N95](N95-copies-of-a-joining-disk-outbid-each-other.md). Two copies of a joining disk change the roster for ever
- [N96](N96-answer-for-a-distant-depot-names-a-dead-disk.md). An answer for a depot beyond the previous release names a dead disk
- [N97](N97-scrub-raises-an-alarm-while-a-fork-is-being-found.md). The scrub raises an alarm while a fork is being found
- [N120](N120-java-resolve-replaces-an-unseen-value.md). Java's `resolve` replaces a value that arrived unseen
- [N121](N121-index-call-is-saved-twice.md). A repeated index call is saved twice
- [N122](N122-typescript-stream-stays-dead-in-a-tunnel.md). A TypeScript stream stays dead for the rest of a tunnel
- [N123](N123-java-feeds-block-writes.md). A Java client's feeds block its writes
- [N124](N124-empty-export-says-no-answer.md). TypeScript's export of an empty replica throws `NoAnswer`
- [N125](N125-live-query-stays-stale-after-a-silent-loss.md). A live query stays stale after a silent loss
- [N140](N140-last-old-depot-dies-and-its-train-never-delivers.md). If the last 0.3.0 depot dies, its train delivers neither that depot's last writes nor its own
- [N141](N141-upgraded-train-never-delivers-what-it-carried.md). A train that is upgraded while it carries a neighbour's writes delivers neither those nor its own
- [N142](N142-level-rises-without-an-old-train-that-lists-no-depot.md). The feature level rises without a 0.3.0 train that lists no depot
- [N143](N143-rekeyed-old-depot-stops-counting-as-a-member.md). A 0.3.0 depot whose key is replaced stops counting as a member
- [N144](N144-neighbours-compare-all-old-writes-on-every-link.md). Neighbours compare all old writes again on every link
- [N145](N145-short-stay-leaves-a-train-unable-to-serve-neighbours.md). A short stay at a depot leaves a train unable to give its neighbours any write
- [N146](N146-train-behind-a-depotless-neighbour-never-converges.md). A train behind a neighbour that lists no depot stops converging
- [N147](N147-three-alerts-have-nothing-to-fire-on.md). Three alerts cannot fire in the cases that they describe
- [N200](N200-accept-loss-answers-before-it-has-fetched.md). After `accept-loss`, a replica answers before its linked peers have delivered
- [N201](N201-replaced-only-depot-fills-its-disk-with-parcels.md). An only depot on a new disk never catches up if its trains' unsent writes do not fit twice
- [N202](N202-fork-shown-by-a-neighbour-leaves-a-train-without-its-first-writes.md). A reverted train never regains its first writes if a neighbour shows it the fork
- [N203](N203-blind-write-makes-a-refill-skip-its-own-log.md). A blind write makes a refill skip the intact writes in its own old log
- [N204](N204-reverted-train-loses-writes-that-a-neighbour-took.md). A reverted train loses new writes that a neighbour took, if the depot has reclaimed
- [N205](N205-lost-outbox-makes-a-reverted-train-keep-its-store.md). A reverted train that loses its outbox forgets that it must replace its store
- [N220](N220-two-disks-of-one-name-give-one-tag-to-different-copies.md). Two disks of one name give one tag to different copies
- [N221](N221-depot-calls-a-trains-snapshot-settled.md). A cut-off depot calls the writes in a train's snapshot settled
- [N222](N222-parked-parcels-wait-for-each-other.md). Parked parcels wait for each other, and `accept-loss` frees none
- [N223](N223-signed-map-that-meets-a-full-disk-is-never-saved.md). A signed map that meets a full disk is never saved
- [N224](N224-accept-loss-does-not-wait-for-a-lagging-stream.md). `accept-loss` does not wait for a stream that lags
- [N235](N235-blind-patch-erases-earlier-blind-values.md). A blind patch erases the earlier blind values of its record
- [N236](N236-resolves-leaves-a-field-that-the-body-lacks.md). `resolves` leaves a conflict in a field that the body lacks
- [N245](N245-signed-maps-drop-proofs-that-are-needed.md). A train with many signed maps drops proofs that it needs
- [N255](N255-answer-waits-for-the-writes-of-its-senders-clone.md). An answer to a roll call waits for the writes of its sender's clone
- [N256](N256-train-waits-for-a-backlog-that-a-reverted-depot-has-lost.md). A train waits for a backlog that a reverted depot has lost
- [N270](N270-salvaged-writes-are-saved-beside-their-reissued-copies.md). Salvaged writes are saved beside their reissued copies
- [N271](N271-verify-creates-what-a-folder-lacks.md). `verify` creates the parts that a folder lacks, and calls it sound
- [N272](N272-accept-loss-undoes-deletes-made-before-an-upgrade.md). `accept-loss` undoes the deletes that a damaged replica took before its upgrade
- [N273](N273-accept-loss-reissues-a-delete-before-its-put.md). `accept-loss` reissues a delete before its put
- [N280](N280-member-with-a-replaced-key-counts-as-retired.md). A member whose key was replaced counts as retired
- [N281](N281-replaced-depot-behind-a-shared-address-denies-a-write.md). A replaced depot behind a shared address denies a confirmed write
- [N282](N282-current-as-of-is-dated-by-a-maps-arrival.md). `current_as_of_millis` is dated by a map's arrival
- [N283](N283-lagging-depot-makes-a-train-drop-its-snapshot.md). A lagging depot makes a train drop its snapshot
- [N284](N284-depot-takes-a-snapshot-beside-a-linked-depots-delta.md). A depot takes a snapshot beside a linked depot's delta
- [N290](N290-java-client-refuses-writes-after-a-key-is-replaced.md). After a key is replaced, a running Java client fails one call for each pooled connection
- [N291](N291-java-feed-goes-on-following-a-revoked-replica.md). An open Java stream goes on following a revoked replica
- [N292](N292-java-client-misreads-a-revocation-list-that-is-being-copied.md). The Java client misreads a revocation list that is being overwritten
- [N293](N293-java-client-calls-a-saved-write-refused.md). The Java client says that nothing was written when a retry is refused
- [N294](N294-java-client-wraps-a-map-key-into-a-byte.md). The Java client reads the map key "200" as the byte -56
- [N295](N295-serialised-record-cannot-be-resolved.md). A `Stored` that was serialised cannot be resolved
- [N296](N296-typescript-resolve-writes-back-a-rounded-integer.md). TypeScript's `resolve` writes back a rounded integer
- [N297](N297-status-page-sends-no-idempotency-key.md). The status page sends no idempotency key
- [N300](N300-stated-uplink-slows-a-crowds-snapshots.md). `--uplink` slows a crowd's snapshots to a crawl
- [N301](N301-lost-backlog-is-awaited-from-a-later-run.md). A lost backlog is awaited from a later run
- [N305](N305-full-replica-with-a-negative-steady-clock-logs-nothing.md). A full replica whose steady clock is negative never tries to log its peers' writes
- [N310](N310-slow-handshake-ends-a-newer-target.md). A slow handshake ends a newer target
- [N311](N311-late-news-of-dead-runs-is-joined-to-the-living-one.md). Late news of dead runs is joined to the living one
- [N312](N312-snapshot-ends-a-lag-under-version-6.md). A snapshot ends a lag under version 6
- [N320](N320-parcel-whose-fsync-failed-is-confirmed.md). A parcel whose fsync failed is confirmed after a restart
- [N321](N321-own-writes-that-a-stream-skips-stay-unsent.md). Own writes that a stream skips stay unsent
- [N322](N322-lease-cannot-overrun-beside-other-depots.md). A lease cannot overrun the log's size in a fleet of several depots
- [N323](N323-accept-loss-frees-a-parcel-that-has-just-overtaken-its-needs.md). `accept-loss` frees a parcel that has just overtaken its needs
- [N324](N324-previous-release-lets-a-depot-off-a-living-run.md). A depot of the previous release lets its peer off a run that lives
- [N325](N325-target-lapses-while-its-writes-are-being-applied.md). A target lapses while its writes are being applied
- [N340](N340-restored-train-cannot-prove-its-writes.md). A restored train cannot prove the writes that only its backup has
- [N342](N342-early-image-forgets-its-own-writes.md). A replica on an image from before it joined stops waiting for its own writes
- [N343](N343-later-map-shrinks-the-target-for-own-writes.md). A depot's map shrinks the target for a replica's own writes
- [N360](N360-waiver-passes-to-another-key.md). A waiver of signatures passes to another key of the same name
- [N361](N361-status-hides-a-wait-for-signatures.md). The status does not name writes that wait for a signature
- [N375](N375-simulator-keeps-a-store-that-was-given-up.md). The simulator keeps a store that a cloned replica has given up
- [N390](N390-blind-write-erases-a-conflict-in-a-mixed-fleet.md). A blind write erases its replica's conflicting value in a mixed fleet
- [N391](N391-writes-between-two-gaps-wait-for-the-later-one.md). Writes between two gaps in a log wait for the later gap
- [N392](N392-resolves-misses-a-reissued-value.md). A blind write does not resolve a value that is reissued
- [N410](N410-retry-of-a-reissued-write-is-saved-twice.md). A retry of a reissued write is saved twice
- [N411](N411-saved-write-is-called-refused-on-a-new-disk.md). A saved write is called refused on a new disk
- [N412](N412-resolve-erases-members-that-a-query-left-out.md). `resolve` erases members that a query left out
- [N413](N413-export-cut-in-its-headers-passes-for-empty.md). An export that is cut in its headers passes for an empty one
- [N414](N414-wiped-train-does-not-ask-a-neighbour-that-lists-it.md). A wiped train does not ask a neighbour that lists it
- [N415](N415-trains-are-current-at-a-restoring-depot.md). Trains say `current` at a depot whose roll call is open
- [N416](N416-restart-moves-a-port-that-the-system-chose.md). A restart without the store moves a port that the system chose
- [N417](N417-copy-of-the-first-set-undoes-an-absent-delete.md). A restarted, reverted train undoes an absent train's delete
- [N418](N418-passing-train-starts-a-roll-call-for-a-retired-name.md). A passing train starts a roll call for a retired name
- [N419](N419-replaced-depot-costs-a-bystander-a-snapshot.md). A replaced depot costs another depot a snapshot
- [N420](N420-bad-key-file-blocks-a-revocation.md). A bad key file blocks a revocation
- [N421](N421-feature-level-falls-after-a-restore.md). The feature level falls after a restore
- [N422](N422-half-a-backup-passes-for-whole.md). Half a backup passes for the whole behind a proxy
- [N423](N423-java-client-reads-text-as-another-value.md). The Java client reads some texts as other values
- [N424](N424-crews-page-rounds-large-integers.md). The crews' page rounds a large integer when it settles a conflict
- [N425](N425-pages-call-a-saved-write-refused.md). Both pages may say that a saved write was not saved
- [N440](N440-nobody-answers-for-a-distant-depot-that-a-train-asks.md). Nobody answers for a distant depot that a train asks
- [N460](N460-cut-in-the-search-for-a-delta-costs-a-snapshot.md). A cut in the search for a delta costs a snapshot
- [N461](N461-search-for-a-delta-drops-the-lease-of-a-snapshot.md). The search for a delta drops the lease of a snapshot
- [N462](N462-lease-ends-before-the-train-has-caught-up.md). A lease ends before the train has caught up
- [N470](N470-fork-during-a-handshake-is-missed.md). A reverted train never compares a reused tag
- [N471](N471-late-neighbour-lacks-the-first-branch.md). A neighbour that links during a fork's repair never gets the first set
- [N480](N480-relayed-lag-ends-before-its-writes-arrive.md). Under version 6, a relayed lag ends before its writes arrive
- [N520](N520-wait-for-own-writes-ends-when-their-depot-restarts.md). A wait for a replica's own writes ends when their depot restarts
- [N540](N540-accept-loss-gives-up-writes-beyond-its-links.md). `accept-loss` gives up writes that are on their way to another depot
- [N541](N541-simultaneous-accept-loss-commands-copy-the-same-writes.md). Simultaneous `accept-loss` commands each copy the same writes
- [N600](N600-new-authority-voids-signed-maps.md). A new authority voids the signed maps that trains carry
- [N601](N601-seeded-train-waits-for-a-signature.md). A train that was seeded from an offline train's backup cannot deliver
- [N610](N610-negative-age-breaks-the-protocol.md). A depot drops an honest train for a negative age
- [N611](N611-blind-write-cannot-resolve-its-own-value.md). A blind write cannot resolve its own clock's value
- [N612](N612-keys-do-not-come-back-from-a-live-keeper.md). Keys do not come back although their keeper is up
- [N620](N620-records-vanish-between-a-removal-and-its-blind-write.md). Records vanish between a removal and its blind write
- [N621](N621-import-shares-a-context-with-the-loop.md). An import of salvaged lines shares a context with the loop
- [N622](N622-accept-loss-gathers-too-little-or-for-ever.md). `accept-loss` gathers too little, or for ever
- [N623](N623-update-never-ends-behind-apache.md). `update` never ends behind a proxy that alters ETags
- [N624](N624-half-an-export-passes-behind-two-proxies.md). Half an export passes for the whole behind two proxies
- [N625](N625-healthy-fetcher-is-told-to-accept-loss.md). A healthy fetcher's status advises `accept-loss --trust`
- [N626](N626-full-depot-cannot-refill-its-fellow.md). A full depot cannot refill its fellow
- [N627](N627-train-stays-at-a-restoring-depot.md). A train stays at a restoring depot for a minute
- [N630](N630-accept-loss-gives-up-writes-in-salvage.md). `accept-loss` gives up writes that wait in `salvage/`
- [N631](N631-wait-for-own-writes-ends-with-a-neighbours-link.md). A wait for own writes ends with a neighbour's link
- [N701](N701-import-swallows-rows-between-two-quotation-marks.md). `import` swallows the rows between two quotation marks
- [N702](N702-full-log-pipe-stops-all-writes.md). A full pipe on standard error stops all writes
- [N703](N703-steady-slow-reader-is-cut-off.md). A steady but slow reader is cut off
- [N704](N704-large-write-to-a-frozen-replica-hangs.md). The clients do not keep the time limits that they state
- [N705](N705-import-fails-behind-nginx.md). `import` fails behind nginx
- [N706](N706-train-keeps-closed-links.md). A train's heap grows with every tunnel
- [N707](N707-own-put-is-refused-as-restoring-ends.md). A replica refuses to read back its own put as it stops restoring
- [N720](N720-retry-overtakes-its-write-in-a-damaged-log.md). A retry is saved while its first attempt waits in a damaged log
- [N721](N721-replica-of-0.4.0-loops-once-the-fleet-has-users.md). A replica of 0.4.0 loops for ever once the fleet has users
- [N780](N780-salvaged-users-stop-a-trains-import.md). In a fleet with users, a train refuses to import its own salvage
- [N781](N781-damaged-scoped-train-erases-an-outside-value.md). A damaged scoped train erases values that it has never seen
- [N782](N782-stranded-train-stays-restoring.md). The manual's steps leave a stranded train restoring
- [N800](N800-change-of-scope-fails-a-new-key.md). A change of scope fails a new key on a new disk
- [N801](N801-current-beside-a-refilling-depot.md). A depot is current beside a fellow that is being refilled
- [N802](N802-previous-release-takes-a-newer-log-for-damage.md). The previous release takes a newer log for damage
- [N820](N820-probe-takes-two-writes-of-a-fork-for-one.md). A probe takes two writes of a fork for one
- [N821](N821-cancelled-increment-looks-like-a-fork.md). A cancelled increment looks like a fork
- [N822](N822-transfer-outlives-a-change-of-scope.md). A staged transfer outlives a change of scope
- [N823](N823-stranded-train-stops-saying-so.md). A stranded train stops saying so once its writes have been reissued
- [N840](N840-sixty-depots-stay-overloaded.md). Sixty depots stay overloaded after the overload has ended
- [N841](N841-current-for-a-round-trip-before-a-relayed-target.md). A depot can say `current` for a round trip before a relayed target reaches it
- [N851](N851-accept-loss-is-undone-beside-a-copy.md). `accept-loss` is undone at once beside a copy of the depot
- [N853](N853-second-parcels-are-asked-for-only-once.md). A depot asks only once for a scoped train's second parcels
- [N854](N854-joined-parcel-puts-a-clock-before-its-parent.md). A joined parcel puts a clock before its parent, and the link drops for ever
- [N856](N856-current-without-a-restarted-depots-write.md). A depot in a large fleet says current without a linked depot's old write
- [N857](N857-new-messages-under-an-old-link-version.md). Two new kinds of message and a new form of block went out under a released link version
- [N858](N858-slow-database-is-never-filled.md). A mirror never fills a slow database
- [N860](N860-counter-of-a-lost-clock-stops-a-depot.md). A blind reset of a counter whose clock is lost stops a depot
- [N861](N861-watch-aborts-a-healthy-session.md). The mirror aborts every slow statement under `SET ROLE`
- [N862](N862-variable-weakens-the-mirrors-tls.md). A variable weakens the TLS that the mirror's URL demands
- [N863](N863-last-space-of-a-prefix-is-dropped.md). A prefix's last space is dropped in silence
- [N865](N865-old-trains-write-outside-its-scope-is-hidden.md). N907 came back on any train that was older than its log
- [N870](N870-retried-upload-says-nothing-was-saved.md). A retried upload on a full disk says that nothing was saved
- [N901](N901-busy-train-skips-writes.md). A busy train skips some of its writes, and new disks then stay restoring
- [N902](N902-scoped-train-skips-a-write.md). A scoped train never hands over a write that it skipped
- [N903](N903-counter-set-adds-after-a-resumed-snapshot.md). After a restart in a snapshot, setting a counter adds to it
- [N904](N904-create-only-put-overwrites-a-record.md). A create-only put overwrites a record
- [N905](N905-update-erases-a-conflicting-set.md). A new value erases a counter or a set that was a conflict
- [N906](N906-resolve-erases-late-additions.md). `resolve` erases changes that arrived while the user chose
- [N907](N907-write-outside-a-scope-is-hidden-by-an-older-one.md). A write outside a scope is hidden by an older one
- [N908](N908-delete-by-tag-on-a-new-disk-is-undone.md). A restoring replica confirms a delete by tags, and the record returns
- [N909](N909-named-delete-leaves-an-empty-record.md). A delete that names every tag leaves an empty record
- [N910](N910-history-is-out-of-order-after-a-fast-clock.md). History is out of order after a fast clock
- [N911](N911-longer-second-set-of-a-fork-erases-a-report.md). A fork's longer second set erases a value of the first
- [N912](N912-destroyed-last-commit-vanishes-in-silence.md). A destroyed last commit vanishes in silence
- [N913](N913-unsent-stays-0-after-a-retirement.md). unsent_writes stays 0 when the only other copy is retired
- [N914](N914-handed-over-is-logged-by-a-replica-that-goes-on.md). A replica that goes on logs `handed over`
- [N915](N915-pause-brings-back-a-replaced-value.md). After a pause, a scoped train's second put conflicts with its first
- [N916](N916-widening-train-forgets-its-rules.md). A train that widens its scope forgets all rules
- [N917](N917-bad-block-turns-the-rules-off.md). One bad block and a restart turn the rules off
- [N918](N918-scoped-train-rewrites-an-append-only-record.md). A put outside the scope changes an append-only record
- [N919](N919-increment-changes-an-append-only-record.md). An increment from a tunnel changes an append-only record
- [N920](N920-restoring-replica-denies-a-file.md). A restoring replica answers 404 for files, users and roles
- [N921](N921-half-a-pair-gets-a-partial-answer.md). A bound that cannot be decoded gets a part for the whole
- [N922](N922-widened-train-refuses-queries-of-its-kept-ranges.md). A widened train refuses queries of the ranges that it kept
- [N923](N923-no-widening-while-a-depot-is-down.md). A train never gets its new ranges while a depot is down
- [N924](N924-current-without-relayed-writes.md). Far depots stay current without writes that a linked depot has had from a third
- [N925](N925-returning-depot-never-asks.md). A returning depot refuses snapshots for the sake of a depot that it never asks
- [N926](N926-returning-depot-idles-for-its-turn.md). A returning depot idles for its turn to graft
- [N927](N927-no-snapshot-on-short-links.md). Depots on short links never begin a snapshot
- [N928](N928-full-depot-starves-a-third-train.md). Two slow trains hold a full depot's only places for snapshots
- [N929](N929-follower-never-tries-its-link.md). A follower never tries its own fast link
- [N930](N930-scoped-trains-exhaust-the-heap.md). Returning scoped trains run their depot out of memory
- [N931](N931-slow-downloads-crash-the-replica.md). Slow downloads crash the replica
- [N932](N932-batch-that-resets-counters-crashes-the-replica.md). A batch that resets counters stops the replica
- [N933](N933-change-to-users-stalls-a-replica.md). Any change to users stalls a replica that has wide users
- [N934](N934-record-with-many-counters-cannot-be-deleted.md). A record with many counters cannot be deleted
- [N935](N935-patch-of-large-sets-gets-500.md). A small patch of large sets gets 500
- [N936](N936-large-scope-overflows-header-limits.md). A legal scope overflows the clients' limits on headers
- [N937](N937-passing-read-error-makes-a-depot-call-its-only-copy-sent.md). A passing read error makes a depot call its only copy sent
- [N938](N938-steps-for-a-stranded-train-drop-its-photos.md). The steps for a stranded train drop its photos
- [N939](N939-flipped-bit-in-a-photos-hashes-loses-the-intact-photo.md). One bit in a photo's hashes loses the intact photo
- [N940](N940-keyed-upload-from-a-pipe-saves-an-empty-file.md). A keyed upload from a pipe saves an empty file
- [N941](N941-cut-backup-with-a-file-passes-for-whole.md). A cut backup with a file passes for whole
- [N942](N942-passing-read-error-leaves-a-hole-in-a-backup.md). A passing read error leaves a hole in a backup
- [N943](N943-passing-read-error-makes-a-sound-photo-gone.md). A passing read error makes a sound photo gone
- [N944](N944-another-files-bytes-are-served-as-a-photo.md). Another file's bytes are served as a photo
- [N945](N945-bad-sector-in-the-scope-file-stops-a-train.md). A bad sector in the file `scope` stops a train
- [N946](N946-unreadable-folder-of-files-stops-a-replica.md). An unreadable folder of files stops a replica
- [N947](N947-scoped-train-refuses-reads-after-damage-to-a-spent-segment.md). A scoped train refuses reads for a whole tunnel, though it has lost nothing
- [N948](N948-train-with-a-full-cache-stops-prefetching.md). A train with a full cache stops prefetching
- [N949](N949-user-cannot-take-a-photo-back-out-of-a-list.md). A user cannot take a photo back out of a list
- [N950](N950-token-goes-in-the-clear-despite-ca.md). A token goes in the clear despite `--ca`
- [N951](N951-revoked-key-links-again-when-its-authority-is-put-back.md). A revoked key links again when its authority is put back
- [N952](N952-deliveries-call-another-users-key-saved.md). A user hears that an unsent key is saved, with another user's tag
- [N953](N953-tablet-shows-a-withdrawn-range.md). A tablet goes on showing a range that was withdrawn
- [N954](N954-tablet-delete-misses-during-a-catch-up.md). A tablet's delete removes nothing on a train that is catching up
- [N955](N955-tablet-cancels-unseen-increments.md). A tablet cancels increments that it never saw
- [N956](N956-edit-of-a-listed-record-erases-a-conflict.md). An edit of a listed record erases a conflict
- [N957](N957-tablet-erases-a-value-that-it-hid.md). A tablet erases a value that its own edit hid
- [N958](N958-tab-erases-another-tabs-edit.md). One tab erases another's edit unseen
- [N959](N959-pull-removes-an-unseen-addition.md). A tablet's pull removes an addition that it never saw
- [N960](N960-pull-overtakes-its-own-addition.md). A tablet's pull overtakes its own addition
- [N961](N961-history-tags-pass-for-a-requests-own.md). After a lost answer, a tablet takes a history entry's tag for its own
- [N962](N962-tablet-delete-misses-after-a-resync.md). A tablet's delete removes nothing after a resync
- [N963](N963-tablet-delete-misses-after-a-release.md). A tablet's delete removes nothing after a release
- [N964](N964-tablet-delete-leaves-members-of-a-set.md). A tablet's delete leaves members of a set
- [N965](N965-tablet-cannot-delete-an-old-write.md). A tablet cannot delete what it wrote 2,000 edits ago
- [N966](N966-tablet-says-saved-of-a-lost-edit.md). A tablet says `saved` of an edit that is lost
- [N967](N967-on-depot-of-a-former-neighbours-write.md). on_depot is true of a former neighbour's write that no depot has
- [N968](N968-tablet-shows-an-older-photo.md). A tablet shows an older photo than its record
- [N969](N969-frozen-tab-stops-all-sending.md). A frozen tab stops all syncing and sending
- [N970](N970-tablet-is-dead-after-its-storage-closes.md). A tab is dead after the browser closes its storage
- [N971](N971-tablet-never-syncs-after-an-erase.md). A new copy never syncs while a tab has the erased one
- [N972](N972-photo-sticks-on-a-record-with-many-tags.md). A photo sticks on a record with many tags
- [N973](N973-large-file-stops-later-photos.md). One large file stops a tablet's later photos
- [N974](N974-waiting-batch-holds-up-other-records.md). A waiting batch holds up other records
- [N975](N975-tablet-stays-locked-with-a-good-token.md). A tablet stays locked with a good new token
- [N976](N976-tablet-is-locked-out-after-a-rotation.md). A tablet is locked out after its token rotates
- [N977](N977-one-edit-becomes-two-lines.md). One edit becomes two lines, which rules and limits refuse
- [N978](N978-edit-with-a-photos-reference-is-refused.md). An edit that carries a photo's reference is refused
- [N979](N979-valid-patch-is-refused-by-a-lagging-train.md). A valid patch is refused for good by a train that is behind
- [N980](N980-retry-of-a-saved-write-is-called-refused.md). The retry of a saved write is called refused
- [N981](N981-typed-ranges-are-misread.md). Ranges with a comma, or typed loosely, are misread in silence
- [N982](N982-schema-judges-numbers-wrongly.md). A schema judges some numbers wrongly
- [N983](N983-mirror-calls-old-rows-recent.md). The mirror succeeds with a cut-off depot's old rows
- [N984](N984-replace-leaves-stale-tables.md). `--replace` leaves the old scope's rows
- [N985](N985-mirror-hangs-after-a-silent-failover.md). The mirror hangs after a silent failover of its database
- [N986](N986-mirror-exits-at-a-closed-database.md). A live mirror exits while its database takes no connections
- [N987](N987-mirror-cannot-refill-a-renamed-table.md). The mirror cannot refill a table that was renamed
- [N988](N988-undo-restores-nothing-under-a-schema.md). One invalid record stops "Undoing a mistake"
- [N989](N989-export-with-a-large-set-cannot-be-imported.md). An export with a large merged set cannot be imported
- [N990](N990-undo-brings-records-back-without-their-photos.md). "Undoing a mistake" brings records back without their photos
- [N991](N991-import-on-a-scoped-train-replaces-nothing.md). An import on a scoped train succeeds, and replaces nothing outside the scope
- [N992](N992-import-stops-at-the-wrong-place.md). An import under a schema stops 2,000 lines early, and names no line
- [N993](N993-csv-with-a-bad-row-is-half-imported.md). A CSV file with a row that breaks the schema is half imported
- [N994](N994-train-of-0.4.0-loops-after-a-history-is-erased.md). A train of 0.4.0 loops on a bad block after a history is erased
- [N995](N995-upload-stays-on-a-train-at-a-depot-of-0.4.0.md). An upload stays on a train whose depot runs 0.4.0
- [N996](N996-backup-command-of-0.4.0-fails-after-an-upload.md). The backup command of 0.4.0 fails after the first upload
- [N998](N998-tls-half-close-loses-the-answer.md). A TLS half-close loses the answer
- [N999](N999-mirror-ignores-pgsslmode.md). The mirror ignores `PGSSLMODE`
- [N1000](N1000-one-refused-request-slows-its-group.md). One refused request gives every request of its group a commit of its own
- [N1001](N1001-sound-train-is-called-stranded.md). A sound scoped train is called stranded, and a full train's snapshot displaces a depot's delta
- [N1020](N1020-empty-each-is-missing-from-the-feed.md). An `$addToSet` with an empty `$each` is missing from the feed and the history
- [N1021](N1021-narrower-scope-keeps-its-disk.md). A narrower scope keeps the dropped ranges on disk
- [N1040](N1040-history-gives-a-split-write-the-wrong-tag.md). The history gives a write that was split the wrong tag
- [N1041](N1041-put-over-a-conflicting-counter-escapes-its-schema.md). A put over a conflicting counter escapes its schema
- [N1042](N1042-widening-on-a-full-disk-stops-a-train.md). Widening a scope on a full disk stops a train for good
- [N1060](N1060-tablet-delete-outside-its-scope-removes-nothing.md). A tablet's delete outside its scope removes nothing
- [N1080](N1080-seeded-train-holds-a-depots-files-as-unsent.md). A seeded train holds a depot's files as unsent
- [N1081](N1081-backups-omit-the-notes-of-imports.md). Backups omit the notes of imports
- [N1082](N1082-salvage-prints-deletes-for-records-outside-the-scope.md). Salvage prints deletes for records outside the scope
- [N1083](N1083-typescript-file-has-size-0-behind-gzip.md). A file has size 0 behind a proxy that compresses
- [N1084](N1084-java-parallel-export-is-called-cut-short.md). A parallel export is called cut short
- [N1100](N1100-new-log-needs-room-for-a-second-lineage.md). A new log needs room for a second lineage
- [S2](S2-one-stamp-stops-all-writes-for-ever.md). One forged stamp makes every write in the fleet fail with 500, for ever
- [S3](S3-made-up-clocks-end-all-links-for-ever.md). 2.5 MB of made-up clocks end all linking, for ever
- [S4](S4-stranger-multicast-dns-kills-a-train.md). A stranger's multicast DNS kills every train with `--neighbour auto`
- [S5](S5-stranger-uses-up-the-files.md). A stranger with no token uses up a replica's descriptors, and it exits
- [S6](S6-removed-authority-keeps-its-links.md). Removing an authority does not end its open links
- [S7](S7-stolen-train-delays-its-revocation.md). A thief holds off its own revocation
- [S8](S8-misordered-block-keeps-trains-behind.md). One misordered block keeps returning trains out for good
- [S9](S9-one-peer-fills-a-depots-heap.md). Fifty unfinished frames run a depot out of memory
- [S10](S10-stolen-train-names-depots-apart.md). A thief splits the depots of a fleet that has no `--fleet`
- [S11](S11-revoked-key-collects-admin-token.md). A revoked key collects an admin token from the command line
- [S12](S12-stranger-websocket-frames-stall-https.md). A stranger stalls all HTTPS clients for up to 51 s
- [S13](S13-stranger-keeps-trains-out.md). A stranger's silent connections keep trains from linking
- [S14](S14-restored-folder-is-readable-by-everyone.md). A folder that is made for a restore is readable by everyone
- [S15](S15-one-clock-defined-twice-parts-two-depots.md). One clock that is defined twice parts two depots for good
- [S17](S17-thief-retires-an-absent-depot.md). A thief's retirement of an absent depot outlasts its revocation
- [S18](S18-thiefs-heartbeats-hang-a-depot.md). A thief's heartbeats hang a depot, long after its revocation
- [S19](S19-made-up-clocks-after-a-revocation.md). Made-up clocks end all linking again, after any revocation
- [S20](S20-tangled-lineage-hangs-the-fleet.md). A thief's tangled or endless lineage hangs every replica for good
- [S21](S21-thief-keeps-a-listening-train.md). A thief keeps a listening train from its depots for good
- [S22](S22-thiefs-blocks-take-hours-to-check.md). A thief's blocks take every thread that checks them, long after its revocation
- [S23](S23-revoked-caller-holds-back-reclaiming.md). A revoked thief holds back reclaiming for 30 days
- [S24](S24-thiefs-leavings-outlast-its-revocation.md). A thief's half-sent snapshot, and its forged report, outlast its revocation
- [S25](S25-restored-authority-leaves-a-rotated-key-valid.md). A restored authority leaves a rotated key valid
- [S26](S26-torn-ledger-line-makes-a-revocation-miss.md). After a full disk at the authority, a revocation misses its key
- [S27](S27-power-cut-undoes-a-revocation.md). A power cut at the authority undoes a revocation
- [S28](S28-overlapping-revocations-drop-each-other.md). Revocations that overlap drop each other
- [S29](S29-certs-init-overwrites-an-authority.md). `certs init` overwrites an authority whose key is away
- [S30](S30-going-back-undoes-a-revocation.md). Going back to 0.1.0 undoes a revocation
- [W1](W1-flipped-bit-in-join-installs-wrong-value.md). One flipped bit in the join's scratch file installs a value that nobody wrote
- [W3](W3-current-after-half-a-catch-up.md). `current` after half a catch-up
- [W4](W4-empty-train-trusts-a-depot-that-is-behind.md). An empty train takes the word of a depot that says it is behind or offline
- [W5](W5-lone-depot-denies-records-after-losing-its-disk.md). A depot with no `--peer` is `current` on an empty, old or restored disk
- [W6](W6-empty-depot-founds-a-fleet-beside-the-data.md). An empty depot founds a new fleet while it is being sent the old one's data
- [W7](W7-train-is-current-at-an-offline-depot.md). A train is `current` at a depot that is `offline`
- [W8](W8-wiped-train-denies-a-write-that-its-neighbour-holds.md). A wiped train denies its own confirmed write, which its neighbour has just told it of
- [W9](W9-current-each-time-a-graft-is-pruned.md). `current` and 404 each time an idle graft is pruned
- [W10](W10-current-two-depots-below-a-stalled-one.md). `current` two depots below a stalled one
- [W11](W11-browser-saves-an-update-twice.md). In a browser, `update()` is applied twice
- [W12](W12-live-query-sleeps-after-a-pause.md). A live query goes silent for four times as long as any pause or wait
- [W15](W15-current-after-a-suspend.md). After a suspend, `current` for 8 s, "as of 1 s ago"
- [W17](W17-depot-that-met-its-clone-never-dials-again.md). A depot that once hears its own name at a peer's address never dials it again
- [W18](W18-proxys-error-passes-for-a-refusal.md). A proxy's 502 or 504 is reported as "nothing was written"
- [W19](W19-export-behind-a-proxy-is-cut-short.md). Behind nginx's defaults, an export that is cut short can pass for whole
- [W20](W20-feed-skips-and-repeats-for-a-slow-client.md). A change feed skips writes, and repeats others, for a client that falls behind
- [W21](W21-a-feed-runs-ahead-of-a-snapshots-reset.md). A change feed gives writes before the reset of a snapshot that their writers had read
- [W22](W22-wiped-depot-denies-what-only-an-absent-train-holds.md). A replica that has lost its disk denies writes that only trains out of reach hold
- [W23](W23-current-between-two-parts-of-a-queued-backlog.md). A train says `current` between two parts of a backlog whose maps are queued
- [W25](W25-regex-alternatives-share-one-case.md). A pattern whose alternatives begin with one letter in two ways finds the wrong records
- [W26](W26-key-with-several-etags-is-forgotten-at-a-restart.md). A key is forgotten at a restart if its write lists several ETags
- [W27](W27-replaced-authority-makes-half-a-backlog-current.md). Replacing the authority makes half a backlog `current`
- [W28](W28-crash-and-revocation-bring-back-a-deleted-record.md). A crash and a routine revocation bring back a deleted record
- [W29](W29-crew-page-is-up-to-date-on-a-dead-socket.md). The crews' page says "Up to date" beside a list that no longer changes
- [W30](W30-wrong-base-path-says-no-such-record.md). A URL that ends in `/v1` makes every record seem missing
- [W31](W31-back-button-reads-a-replaced-value.md). After the Back button, a browser reads a value that it has itself replaced
- [W32](W32-status-page-denies-conflicts-on-an-earlier-page.md). The status page says that no record has a conflict, while fifty have
- [W34](W34-delete-during-a-store-refill-is-undone.md). A delete during a store's refill is undone
- [W35](W35-import-skips-an-index-that-must-wait.md). `import` skips an index that could be defined later, and exits with 0
- [W36](W36-class-that-ignores-case-misses-new-letters.md). A class that ignores case misses the other case of some letters
- [W37](W37-feed-of-a-reverted-machine-skips-writes.md). The change feed of a machine that was reverted with its memory skips writes
- [W38](W38-flipped-bit-on-a-plain-link-is-believed.md). A flipped bit on a link without TLS is believed
- [W39](W39-crew-page-vouches-for-urgent-defects-it-has-not-fetched.md). The crews' page vouches for urgent defects that it has not fetched
- [W40](W40-unreadable-index-page-makes-queries-miss-writes.md). A page of an index that cannot be read makes queries miss writes
- [W41](W41-live-query-in-node-sleeps-after-a-failed-socket.md). A live query in Node sleeps after a socket that failed to open
- [W42](W42-train-is-current-beside-a-restoring-fellow.md). A train says `current` while its depot is `catching-up` beside a restoring fellow
- [W43](W43-upgraded-hub-forgets-its-fellow.md). A hub that is upgraded from 0.1.0 while it is cut off forgets that it has a fellow
- [W44](W44-crash-retires-a-depot-that-had-returned.md). A crash retires a depot that had returned
- [W45](W45-old-retirement-lets-a-train-off-a-depot-that-is-back.md). An old retirement lets a train off a depot that is back
- [W46](W46-new-write-overtakes-its-writers-earlier-ones.md). After damage, a new write overtakes its writer's intact earlier ones
- [W47](W47-refused-write-survives-where-a-full-disk-cannot-cut.md). A write that was refused with 507 survives, where a full disk cannot shorten a file
- [W48](W48-latin-1-query-matches-the-wrong-records.md). A query in Latin-1 matches the wrong records
- [W49](W49-java-view-forgets-its-first-wait.md). A Java view forgets its first wait
- [W50](W50-empty-wait-for-is-taken-for-none.md). An empty `wait_for` is taken for none
- [W51](W51-typescript-read-ignores-a-misspelt-wait.md). A TypeScript read ignores a misspelt wait
- [W52](W52-index-keeps-a-value-whose-tombstone-came-first.md). An index keeps a value whose tombstone came first
- [W53](W53-java-client-sends-infinity-as-text.md). The Java client sends an infinity as text
- [W54](W54-generated-python-client-resends.md). The generated Python client sends a write again, unseen
- [W55](W55-salvage-of-a-store-ignores-reclaiming.md). `salvage` of a store brings back what was removed and reclaimed
- [W56](W56-write-during-an-install-comes-back-without-it.md). A write that was made as a snapshot was installed comes back without that snapshot
- [W57](W57-train-that-lists-nobody-is-always-current.md). A train that is started without its peers is `current` for ever
- [W58](W58-status-page-drops-a-repeated-key.md). The status page drops a condition whose key comes twice
- [W59](W59-tombstone-is-reclaimed-before-its-value-comes.md). A tombstone is reclaimed before its value has come, and the deleted record is back
