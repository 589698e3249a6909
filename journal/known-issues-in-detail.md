# Known issues, in detail

These passages were shortened or left out when [the manual's page](../docs/known-issues.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases. N800, N823 and N841 have been fixed since.

[The failure model](../docs/failure-model.md) lists the failures that no such system can survive, or that lie outside it, such as a disk image that is rolled back. These are the only other exceptions to [the promises](../docs/promises.md) that we know of. Each begins with its effect: it **loses writes**, gives **wrong answers**, causes a **delay**, or refuses a write.
A label such as S1 names a file in [journal/bugs](bugs), which has the exact conditions, and names the script or test that reproduces it, if there is one. `audit/known/run LABEL` runs the scripts. [Faults that were seen only once](suspicions.md#not-settled-yet) are in the journal.

## A stolen train

A thief who has a train's key can read, write and delete records under that train's name until the key is revoked. Revoke it at once, and follow [the runbook](../docs/runbook.md#a-stolen-train), which includes comparing the depots' digests.

- **Wrong answers (S1).** Trains with `--neighbour`, which is off by default, believe each other. The thief can give a neighbour other contents under real tags, answer its roll call for another train (N362), or have it show a write ahead of those that it followed (N363). The scrub reports a difference from the depots.
- **Wrong answers (S1).** A depot believes a train when no depot has the writes, as when the depots that held them are retired or have lost their disks. The same can happen while the writes are with a distant depot, and a depot in between is catching up. The thief can then give other contents under real tags, a false roster (N362), or [a change to users](../docs/security.md#limits).
- **Loses writes (S16).** A thief's `latest` write with a time in the future hides what an offline train later saves in the same record, even after the revocation. Nothing tells it from the write of an honest train with a fast clock. A forged `keep` delete can do the same [in a few cases](../docs/security.md#limits). Enter those values again.
- **Delay.** With TLS, the last writes of a depot that is down appear only once it [is back or retired](../docs/runbook.md#a-depot-that-is-down), and so do the later writes of the trains that carry them. Those are safe on a depot's disk meanwhile. A visiting train's writes can wait in the same way at a depot that is cut off.
- **Delay (N341).** A train may hold the only copies of other writers' writes, and have no signature for them. That happens if it has lost its `outbox/` and the neighbour that wrote them has lost its disk, if it was restored or seeded from a backup that an earlier build made, or if the authority was replaced and the train has since had no ten seconds with their writer or a depot that holds them. It also happens to writes that a train took unsigned and then carried into an upgrade that came too early. They wait until you run `tideline accept-loss --trust TRAIN` on the replica that logs `offers writes that nobody has signed for`. The train's own writes that replaced their values wait too, and may have no second copy meanwhile.

## Replacing a lost disk

A replica on an empty disk asks every member that it may have dealt with.

- **Wrong answers (W24).** A member that only the lost disk knew is not asked. The replica can then answer 404 for a write that it once held, until that member reconnects. This needs a member that joined during a partition which still lasts, and whose address the replica does not list. A replica can also take a used name for new if it lists no depot, or joins at a depot of release 0.4.0.
- **Delay.** A new replica refuses reads while any depot is down, unless you [say that its name is new](../docs/runbook.md#adding-a-train).
- **Delay.** With TLS, a train that once listed a depot and now lists none cannot update its entry in the roster, so roll calls wait for it. Retire it when you take its depots away. It is a member again at its next link.
- **Delay.** A depot on a new or restored disk refuses reads while it lists an address at which it has never found a member. Its status names the address. Remove it and restart, or run `tideline accept-loss --without ADDRESS`.
- **Delay (N344).** If a fleet's two or more depots have all lost their disks, a train's snapshot can refill one only if the train's outbox fits in a third of that disk. Give it a larger disk.
- **Delay (N31).** If a replaced depot has restarted since, a passing train with the old disk's last writes can send it back to `restoring` until that train returns.

## A damaged disk

[Disk faults](../docs/disk-faults.md) describes the normal recovery, and [the runbook](../docs/runbook.md#recovering-writes-from-salvage) describes `tideline salvage`.

- **Wrong answers (W33).** If two damaged replicas have the same write in their own `salvage/`, each can import it, which saves it twice and can bring a deleted record back. The same holds if one imports it and another reissues it with `accept-loss --force`. Recover one replica at a time, and take the lines that the first has imported out of the second one's file.
- **Wrong answers (N3).** `accept-loss` does not wait for a retired member, or for one that no reachable replica has recorded. If that member returns with writes that were reissued or imported, each has two tags. A record that was deleted under one tag then shows again until the replica that ran the command has removed it. It stays if that replica has lost its `outbox/`, or if the returning member had deleted a write that was imported. Revoke a member when you retire it.
- **Delay.** After damage has destroyed a write, a depot refuses reads until [`accept-loss`](../docs/runbook.md#accepting-a-loss) has heard from every depot and train that is not retired. A train that is switched off holds it up, and so does one that links only with a depot of release 0.4.0. A restart of the damaged replica begins that again.
- **Delay (N628).** `accept-loss` on a depot that needs nothing more can wait for the whole refill of another depot, and its status does not name that depot.
- **Delay (W14).** If the log, `log/open-spans` and both copies of the outbox are all damaged, intact unsent writes can wait until you run `accept-loss`. With a sound `log/open-spans`, that takes two bad spots in one log segment that held different clocks' writes, if that segment is not the newest, or the replica has restarted since those writes.
- **Delay (N72).** If a train that lists no depot loses its log and both copies of its outbox, its unsent writes that survive only in the store do not leave it. `accept-loss` on its parent frees only the later writes, so enter the others again.
- **Delay (W2).** A damaged store is discarded before its replacement arrives, so a train that loses its link just then refuses reads until it reconnects. If the store filled over half of the disk, the replacement needs a larger disk. A bad block also makes about 1% of the absent keys in its range answer 503.

## Bad links, neighbours and long gaps

- **Delay (N110).** Full depots still cannot take each other's writes if every outbox is smaller than the next message, or if a disk cannot hold the records of both. Make room on one of the disks.
- **Delay.** A train may return after more than `--reclaim-after` with writes whose acknowledgement it never got. If those have been replaced since, its depot first reads the whole store to rule out reused tags. That took 3 seconds for 2 million small records.
- **Delay (N463).** Two parted depots whose clients have filled both disks can stall half way after the link heals, although each disk could hold all the records. They take over a minute to converge, or do not converge at all. Make room on both disks.
- **Delay (N626).** A depot with a full disk sends a snapshot in passes of 16 MB, to two peers at a time. Make room on it before you refill a large replica from it.
- **Delay (N246).** With TLS, a depot checks a signature for each of the single writes that a train carries for its neighbours. 60,000 took 56 seconds on a busy machine, so a longer tunnel can miss the minute.
- **Delay.** A scoped train whose link is slower than its scope's live writes falls behind for as long as that link lasts. Unlike a full train, it is not switched to a compacted transfer in the middle of a stream. Narrow its scope.

## Scoped trains

- **Delay.** When many scoped trains return to one depot, that depot's cores set the pace. In [the storm of 2,400](../BENCHMARKS.md#with-scoped-trains), the trains of a depot that got only 1.6 cores were not current until the fleet stopped writing, after up to 137 s. They do not move to another depot meanwhile. Give a depot 16 cores.
- **Delay.** A scoped train carries no other replica's settled writes between depots that are cut off from each other. Its own writes are safe at the depot that it reaches, but stay hidden there until the depots meet. Use a full train to carry writes across.
- **Refused reads and writes.** A train that is given more ranges [fetches its whole scope again](../docs/scopes.md#changing-a-scope), and is `restoring` meanwhile. If its link fails just then, it serves no reads, not even of the ranges that it had, until it has a link again.
- **Lost writes.** If every depot and full train loses a write that two depots once had, a scoped train can give it back only if it made that write itself, within `--log-retention`. Trains that have seen any other such write report `stranded`, and need [an export and an empty folder](../docs/scopes.md#a-scoped-train-is-no-copy). A fleet with one depot is one lost disk away from this, unless it has a full train.
- **Wrong status (N823).** If you run `accept-loss --force` before you have emptied a stranded train's folder, the train can stop saying `stranded`, or even say `current` while it shows lost writes, and roll calls can wait. Empty its folder all the same.
- **Refused write (N800).** In the first 15 minutes on a new or restored disk, a write with an idempotency key can fail if it arrives just as the train empties its store for more ranges. Read the record, and write again under a new key.

## Clocks, clients and load

- **Wrong answers (N841).** In a fleet of ten depots or more, a depot that has just caught up can say `current` for about one round trip while it lacks the writes of a depot that it cannot reach, and which other depots are still waiting for. Its trains can then say so too.
- **Wrong answers (N624).** Behind two proxies, an export can be cut short unseen if its caller does not [ask for the end mark](../docs/api.md#errors-retries-and-tokens). Tideline's own clients and commands ask for it.
- **Delay.** A returning train that is short of cores can miss the minute. In [the storm of 2,400](../BENCHMARKS.md#the-storm-of-2400), with half a core for each replica, the slowest took 79 s. Give a train four cores.
- **Delay (C54).** A depot that is short of cores can take over a minute to accept hundreds of large uploads. On a very busy machine, 700 uploads of 4 MB took 147 s. Spread the trains over more depots.
- **Delay (N94).** If a depot's log holds less than is written while it sends one snapshot, its peer needs a second snapshot. It can need more if the depot restarts or is short of disk. Raise `--log-max-size`.
- **Refused write (N803).** A replica on an empty disk answers 503 to changes of counters and sets until it has learnt the fleet's feature level from a depot.
- **Refused write (C26).** A request gets 413, although the disk has room, if the list of values that it replaces takes over 198 MB when packed. Send smaller requests, or use `merge=latest`.

## Failures of random simulations

A few random simulations still fail, and [the journal](failing-seeds.md) has their seeds and the failing share. Most miss the minute on a very slow link, or stay `restoring` beside two machines of one name.
[Runs with wider faults](wider-faults.md) fail more often: after lost outboxes, on very small disks, and after reverts among neighbours. Three showed a write without its causes, which has not been explained, or seen again in thousands of runs.

## Where two promises conflict

- **Accepting a write, or being right.** A write gets 503 if it depends on data that the replica cannot read. Examples are a conditional write while `restoring`, which `allow_partial` overrides except after damage, and a `keep` write to a damaged record, for which `merge=latest` usually works. A new or restored disk also answers 503 to [an idempotency key that may be a retry](../docs/api.md#retries-on-a-new-disk), unless it can tell whether the first attempt was saved. A scoped train answers 421 to [the writes outside its scope that need their records](../docs/scopes.md#writing-outside-the-scope).
