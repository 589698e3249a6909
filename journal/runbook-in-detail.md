# Runbook, in detail

This is the long form of [the manual's page](../docs/runbook.md), as it stood during the work on release 0.4.0. It keeps thresholds and rare cases, and is not kept up to date.

Commands find the replica, its authority and a token through its config file, which `--config` or `TIDELINE_CONFIG` names. Without one they call
`http://127.0.0.1:7400`. Most steps end with `tideline status --until-synced 10m`, which
succeeds once the replica is current, nothing waits in `salvage/`, **and another depot holds every write that it held when the command began**, whoever made it. For a fleet's only depot, a train will do.

**Before you wipe a disk**, run that, start `journalctl -u tideline -f -n 0` in another terminal, and then stop the replica cleanly. It closes its port for clients, hands over what they wrote meanwhile, for up to 15 s, and logs how that ended. Wipe it only if
that terminal shows `handed over: another disk has every write`. An earlier stop's line says nothing. If it shows `not handed over`, or neither, as after a crash, start it again and begin anew. Wipe one depot at a time, since the other disk may be the next one's.

A path in a config file or a variable is taken literally, so write it in full, without quotes, `~` or variables. The data folder's path cannot contain an emoji or any other character beyond U+FFFF.

## Installing

`bin/release` makes the archive. It has its own Java runtime, so a machine needs only Linux with glibc, bash, and the architecture on which the archive was made.
On any other Linux, delete its `runtime` folder and install JDK 25. Applications can take the Java client from `lib`, and `npm install` the TypeScript one from `client-js`.

    tar -xzf tideline-0.4.0.tar.gz -C /opt && ln -sfn tideline-0.4.0 /opt/tideline
    ln -s /opt/tideline/bin/tideline /usr/local/bin
    tideline prepare                                     # a cache for quick starts; the service cannot write it
    /opt/tideline/deploy/allow-bbr                       # see "Radio links" below
    useradd --system tideline
    install -D /opt/tideline/deploy/tideline.conf -m 644 -t /etc/tideline        # then edit it
    cp /opt/tideline/deploy/tideline.service /etc/systemd/system
    echo 'export TIDELINE_CONFIG=/etc/tideline/tideline.conf' >/etc/profile.d/tideline.sh && . /etc/profile.d/tideline.sh

If the replica has a `tokens` file, let only `tideline` read it. Commands that are run as that user, or as root, then use the strongest token in it, and others need `TIDELINE_TOKEN`.

Make the fleet's authority once, on a machine that is no replica, and back it up: `tideline certs init --fleet NAME`.
Back it up again after each revocation, and once if an earlier release has issued certificates. A restored copy can then revoke every key: if it has no record of a name, `certs issue` that name first. With an older copy, [replace the authority](../docs/security.md).
Put the same `fleet` name in every `tideline.conf`, so that it is never taken for another with the same settings.
Point Prometheus at the depots' `/metrics`, and start from [alerts.yml](../deploy/alerts.yml). `tideline fleet`, on any depot, shows [the whole fleet](../docs/fleet-view.md).

## Sizing disks and links

Every replica holds all records and takes in all writes, so trains and depots need the same disk. The figures on the right are for
30,000 small writes a second. Other records cost more or less: divide `log.bytes` by `log.writes` in a trial replica's status,
once its log has passed 100 MB. The newest 4 MB are not yet [repacked](repacking.md), and there a lone PUT of 450 bytes takes 370, against 9 later.

| | allow | railway |
|---|---|---|
| log | write rate × retention × bytes a write, and as much again: a depot keeps longer what other depots lack | 6 h at 14 bytes is 9 GB; allow 20 |
| store | twice the records as JSON, for compaction and for a snapshot on its way in or out, and at least 10 GB: a long catch-up leaves up to 4 GB unmerged | 30 GB of JSON; allow 60 |
| memory | 3 GB for a catch-up, of which the heap is 2. A train gives most of it back once it is current; a depot keeps it | a current train has 0.5 to 0.9 GB |
| link, to stay current | write rate × bytes a write | 4.8 Mbit/s at 20 bytes |
| link, to catch up | missed bytes ÷ (link rate − the above) | a 10-minute gap is 250 MB: 45 s at 50 Mbit/s |

Set `log-retention` above the longest routine outage, since a longer one costs a snapshot, and `log-max-size` above the first row.

A depot [finds out what its link carries](../docs/depot-link.md), and queues returning trains when that is full. If it must leave room for other traffic, set `uplink = 500Mbit`, or whatever its share is.
`tideline_uplink_wait_seconds` shows the queue. If that is often long, list a second depot on the trains, and they will move to it when it has room. Give a depot at least four times what its trains' live streams take.

A train on a slow link takes a long gap [compacted](../docs/long-gaps.md): it gets the same records, but not the writes that were overwritten meanwhile.
Set `catch-up = exact` on a train whose change feed must have every write. Leave depots at `exact`, their default, since a depot that skips
writes forces a snapshot on every train that still lacks them.
[BENCHMARKS.md](../BENCHMARKS.md) has the measured bytes and times.

## Radio links

Linux's usual TCP congestion control, CUBIC, takes every lost packet for congestion: a 50 Mbit/s link that loses 1% then carries less
than the fleet writes. So each link's socket asks for BBR, which a stock kernel grants only to root. `deploy/allow-bbr` loads the module and
adds `bbr` to `net.ipv4.tcp_allowed_congestion_control`, now and at every boot. Other programs keep the default. On machines other than x86-64,
where Tideline cannot choose for each socket, it makes BBR the default instead.

Run it as root on depots and trains alike, since the sender's choice is what counts, and for a container on its host. Until then the replica
says what is missing in its log, in `network_warning` in its status, and as `tideline_bbr_missing`. Within ten seconds of the change, open links
switch over. A proxy that ends the TCP connection on the far side of the radio needs BBR too.

## Starting a fleet

1. `tideline certs issue depot-1 depot-2`, and copy each one's folder under `certs` to its machine as `/etc/tideline/tls`, owned by `tideline`.
2. In each `tideline.conf`, set its name, `role = depot` and `listen = 0.0.0.0:7500`, and make the `peer` lines name the other depots.
3. An empty depot cannot tell a new fleet from a lost disk, so tell one of them. Run this there, and stop it with Ctrl-C once it says `ready`. Its folder remembers the flag until the fleet is founded.

       install -d -m 700 -o tideline -g tideline /var/lib/tideline
       runuser -u tideline -- tideline serve --config /etc/tideline/tideline.conf --new-fleet

4. `systemctl enable --now tideline` on all of them. They say `restoring` until every one has answered, since only then is the fleet known to be new.
5. `tideline status --until-synced 10m`

Never put `--new-fleet` in a unit or a script that starts a depot again: after a lost disk it would let that depot deny the fleet's records.

## Adding a train

1. `tideline certs issue train-17`, and copy `certs/train-17` to the train as `/etc/tideline/tls`, owned by `tideline`.
2. Set its name and two or more depots in `tideline.conf`. The depots need no change.
3. `systemctl enable --now tideline`, on a fast link. It says `restoring` while it fetches everything, and takes writes meanwhile.
4. `tideline status --until-synced 1h`

## Yards and coupled trains

Trains that share one link, or that run together, should be [neighbours](../docs/neighbours.md). Give each `--listen 0.0.0.0:7500 --neighbour auto`, and let TCP port 7500 and multicast DNS (UDP port 5353) pass
between them. Where multicast is blocked, list the others with `--neighbour HOST:PORT`. Read [the security note](../docs/security.md) first, and upgrade the depots before the trains.

`tideline status` on a train shows where its `writes from`. In a healthy yard just one train names a depot. If several do for more than a minute, their logs say why, in lines that begin with `following`.

A train with neighbours may hold the only surviving copy of another train's writes, and `unsent_writes` counts only its own. `--until-synced` counts them all, so run it
before you wipe one, or take away its `--neighbour`.

## Retiring a train

1. Stop its applications, then `tideline status --until-synced 10m`. **If that fails, do not wipe the disk.**
2. `systemctl disable --now tideline`, and see that this stop logged `handed over`.
3. `tideline certs revoke train-17`, and copy `certs/revoked.pem` into one depot's `tls` folder. The links carry it to the rest.
4. `tideline fleet --retire train-17`, on any depot, or else every depot lists it as silent for ever.

Its writes stay in the database, and its name in the clock map.

## A stolen train

The thief has its key, its tokens and a copy of every record. Take away the first two:

1. `tideline certs revoke train-17`, on the machine that holds the authority. Once its links have ended, also run `tideline fleet --retire train-17`, so that no replica waits for it.
2. Copy `certs/revoked.pem` into the `tls` folder of any one depot. Within seconds every linked replica has the list and has saved it,
   the train's links are cut, and each depot that it tries refuses it. A replica that is away learns it when it next links.
3. Check that `tideline status` on each depot counts the same revoked certificates; the alert `TidelineDepotLacksRevocation` does this for you.
   Copy the file by hand to any depot that is cut off.
4. Replace every token that was on the train, in its `tokens` file or in its applications, on every replica that accepts it. Tokens are not
   spread over the links. Add the new one, move the honest clients, and remove the old one; a feed that it had opened then ends, as does any request that is still waiting. If each train
   has tokens of its own, and depots accept none of them, there is nothing to do here.
5. Look over what it wrote since it was taken, because revoking takes back nothing. Its writes have its name in their tags, unless the fleet was below [feature level 1](../docs/security.md). In that case also compare with a backup.
6. Compare the depots' `/v1/digest` at a quiet moment. If they differ, the thief has told them different things under one tag. Find those records by their exports, and delete each at every depot that has it.
   Once the digests agree, write again those that should stay. A write alone would leave a conflict on one side.

`TidelineRevokedCertificateInUse` fires if the key is tried again. A revocation cannot be undone.

**If the train comes back, wipe it before it links.** The thief could write to its replica, or put anything in its data folder, and a new certificate would carry all of
that to the whole fleet. Reinstall the machine, with an empty data folder, and only then [add it](#adding-a-train) again, with a new certificate and new tokens. It restores
itself from a depot. If it held writes that no depot got before the theft, keep a copy of the old folder. Serve that on a machine that is no replica, with
`tideline serve --name train-17 --role train --data COPY --isolated`, and have somebody read the records before entering them again.

## Replacing a depot

Its trains fail over by themselves, and no other replica is held up. If the old machine still runs, `--until-synced` it first, stop it, and see that this stop logged `handed over`.

1. `tideline fleet --retire depot-1`, on any other depot.
2. `tideline certs revoke depot-1`, copy `revoked.pem` to another depot, and only then `tideline certs issue depot-1`.
3. Install the new machine with the same name, address and peers, and an empty data folder. Start it, without `--new-fleet`.
4. `tideline status --until-synced 1h`. Trains come back to it the next time they dial.

Retiring the name accepts that the old machine's last writes may appear late, when the train or depot that holds them returns. They are not lost. A new name has the same effect, once you retire the old one.

If you leave out step 1, as you must for a fleet's only depot, the new machine holds a *roll call*. It serves its trains once it has caught up, but refuses its own clients' reads until every other depot, and every train that lists it, has linked somewhere and delivered what it holds.
Its status names those that have not. Retire any that is gone for good, or run `tideline accept-loss` to stop waiting for parked trains.

Writes that were made on the old disk in its last moments are lost with it, unless they were sent with `wait_for=peer`.

## Replacing a train

If the old computer still runs, `--until-synced` it first, stop it, and see that this stop logged `handed over`.

1. `tideline fleet --retire train-17`, on any depot.
2. If the old computer has left your hands, `tideline certs revoke train-17`, and copy `revoked.pem` to a depot.
3. [Add the train](#adding-a-train) again, with an empty data folder.

If you leave out step 1, the train refuses reads until every depot that it listed, and every recent neighbour, has answered its roll call. That takes seconds while they are all in reach.

## Retiring a depot

The others wait for a depot that they have known. If it was the only other depot, they and their trains say `offline`.

1. If it still runs, `--until-synced` it, stop it, and see that this stop logged `handed over`.
2. `tideline fleet --retire depot-1`, on any other depot. From then on it counts as nobody's peer, and nobody waits for its writes.
3. Revoke its certificate, and take it out of the `peer` lines when convenient.

## Waiting for writes that are gone

A replica remembers which writes it has learnt that it lacks, across restarts, and no timer ends that. `tideline status` says what it is `held up` by, as do its log and its 503s.

| it waits for | that ends by itself when | if that will never happen |
|---|---|---|
| writes that an absent peer holds | they arrive from anywhere, or that peer comes back without them, or is revoked | retire the peer, on any depot |
| a replica that is not restoring | a depot that has caught up links. If none has, and all are in reach, a train will do | `tideline accept-loss`, on the depot that has most. For a new fleet, [give the flag](#starting-a-fleet) |
| an answer to its roll call | that member links with any depot, and its writes arrive | retire that member, or `tideline accept-loss` on the replica that waits |
| writes that damage has cost it | a peer brings them. Wait for the trains that are away. If the disk is full, make room, since intact ones may be waiting in `salvage/` | the steps below |

First let it catch up with a sound depot, if there is one, and run `tideline accept-loss`, with an admin token. It says and logs what it gives up. Intact writes that were parked behind the loss then appear, under new tags if their clock has a hole. That is usually all.

Take these steps if it refuses because intact writes are only in `salvage/`, or if the status still says `salvage_waiting`:

1. Stop it, and run `tideline salvage DIR >saved.ndjson`. That prints every intact write in `salvage/` that the replica lacks, whoever made it, as far as later writes have left it standing.
   Run it on the folder itself and not on a copy, since it notes there what it has printed. Send it to a file, which it syncs, and not into a pipe. Read its warnings, which say what it could not read, and which records to look at afterwards.
   If it exits with 1 because the disk refused a read, run it again. If those sectors are gone for good, keep what it printed, and use `--force` in the next step.
2. Start it, and run `tideline accept-loss` again. With `--force` it goes on without step 1, and also reissues other writers' parked writes.
3. Look the file over, and run `tideline import saved.ndjson` once, on this replica, with an admin token. Each line ranks as its original did and replaces only what that did, so a value that somebody else has written meanwhile becomes a conflict.
   You may delete lines. To change one, take out its `salvaged`, and that word from its `op`, which makes it an ordinary write. This replica no longer takes back what was printed and given up, even if the missing write turns up after all.
4. When nothing more is wanted of `salvage/`, stop the replica and move that away. Until then `--until-synced` fails.

## Backing up

The fleet is its own backup against lost machines, but it copies mistakes too. `tideline backup FILE` saves a running replica as of one
instant, and `tideline verify FILE` checks it. A file that exists is replaced only with `--overwrite`. `FILE` may be a pipe or `-`, and then only the exit code says that the backup is whole. `tideline restore FILE --data DIR` makes a data folder of it, which also seeds a new train
(`--name`) without a long first download. Run as root, it gives the files to whoever owns `DIR`, so make that first: `install -d -m 700 -o tideline -g tideline DIR`.
Served as usual, it catches up, mistakes included. If no sound replica is left to catch up from, [accept the loss](#waiting-for-writes-that-are-gone).

A data folder that is copied into place, or moved to another file system, may be old for all that the replica can tell. So it starts as `restoring` too, like one that was restored.

## Undoing a mistake

Serve a backup from before the mistake with `--isolated`, which neither dials nor accepts links. Leaving out the `peer` lines is not enough for a depot,
since the others dial in and bring the mistake with them.

    tideline restore FILE --data /var/tmp/old
    tideline serve --config /etc/tideline/tideline.conf --data /var/tmp/old --http 127.0.0.1:7401 --isolated &

Once it says `ready`:

    tideline export old.ndjson --config /etc/tideline/tideline.conf --url 127.0.0.1:7401 --allow-partial
    grep '^{"collection":"defects",' old.ndjson | tideline import            # into the fleet: just the records that you need
    kill %1 && wait && rm -r /var/tmp/old

Do this on the replica that the backup is of, or else give `restore` this replica's `--name`. The copy says `restoring`, as it cannot catch up, and so shows its records only with `--allow-partial`. Write nothing to it.
An import puts each record back as a new write, and does not delete records that were made since. A record over 1 MiB goes in as a put and patches:
at one instant if it is under 16 MiB, and otherwise in steps. Both commands hold one record at a time in memory, several times over.

## Rotating certificates and tokens

`tideline certs issue NAME...` makes new keys, and keeps each name's role, hosts and validity. Copy each folder over the replica's `tls` folder. Within a few seconds it logs
`reloaded certificates`, with no restart and no link dropped, and `tideline_certificate_expiry_seconds` moves. The old certificate
stays valid until it expires, and a link that was made with it then ends and is dialled again. If it has leaked, revoke the name first. The tokens file is reloaded in the same way, so add the new token,
move the clients, and remove the old one.

## Rolling upgrades

This release links with 0.3.0, so a fleet can stay mixed for as long as it takes, and replicas can be upgraded in any order. A train may be upgraded while it holds the only copy of a write.
Upgrade an older fleet to 0.3.0 first. **An upgraded folder cannot go back.**

1. Take a backup of one depot.
2. Upgrade one replica at a time. Its own clients get no answer for the few seconds of its restart. Always install the new release on a replaced disk.

       tar -xzf tideline-0.4.0.tar.gz -C /opt && /opt/tideline-0.4.0/bin/tideline prepare
       ln -sfn tideline-0.4.0 /opt/tideline && systemctl restart tideline
       tideline status --until-synced 10m

3. With TLS, run `tideline certs issue --role depot NAME...` for the depots, and copy each folder over, as when you [rotate a key](#rotating-certificates-and-tokens). Trains keep their certificates.
4. Run `tideline fleet`, which names the members that the next feature level is waiting for. Upgrade them, or retire those that are gone. The level then rises by itself, and only from then on is the fleet [guarded against a stolen train](../docs/security.md).
5. Optionally, set `min-peer-version = 7` on the depots. A straggler then gets no more writes, and both ends say why. Its own writes still arrive.

## Tombstones are not being reclaimed

`TidelineReclaimingHeldBack` means that [old tombstones](../docs/reclaiming.md) are piling up, which costs disk and makes snapshots larger, but harms no data.
`reclaiming.held_back_by` in the status says why. On a depot it is usually another depot that is down: bring that back, revoke it if it is gone for good, or wait until it has been silent for 30 days.
A train follows its depot, so look there, and check that the depot's `reclaim-after` is set and no longer than the train's.

## Replicas that differ

`TidelineReplicasDiffer` means that two replicas hold the same writes and show different records. That takes bad memory or a bug, so please report it.

1. `tideline status --json` on either one has the peer and the range of keys, in `scrub.last_divergence`. The log has any earlier ones.
2. Read that range on both, and on a third replica: `GET /v1/records/COLLECTION?after=ID&limit=10000`. The one that differs from the other two is wrong.
   If a depot differs from many peers, it is the depot. A record that is being written may differ for a moment, so read twice.
3. On the wrong one, `tideline status --until-synced 10m`, so that it holds nothing that the fleet lacks. Stop it, and see that this stop logged `handed over`.
4. Move its data folder away, keep that for the report, and start it empty. Check its memory too.

A snapshot copies a wrong record, so after a depot was wrong, expect the alert again for the trains that it restored.

## When something is wrong

| you see | it means | do |
|---|---|---|
| `offline` | no depot answers, or this train's depot can reach no other | `tideline status` says why for each depot. [Retire](#retiring-a-depot) one that is gone for good. If it refuses this replica's certificate as revoked or expired, issue a new one; check both clocks too. |
| `kept the previous certificates`, or `tokens` | new files cannot be read or do not fit together, so they are not in force | Mend what the message names, before the next restart, which would fail. It is also `security_warning` in the status. |
| `belong to different fleets` | the peer is a stranger, or a depot with a new disk and new settings has founded a fleet of its own | Check its `peer` lines. If both are yours, restart them with the same `fleet` name: their data is merged. |
| `catching-up` with a backlog that grows | the link is slower than the fleet writes | Look for a `network_warning` at both ends, and at the link's `bytes_per_second`. Otherwise get it a faster link before it falls off the log. |
| `serves link version 7 and up` | this replica or its peer is older than the other's `min-peer-version` | Upgrade it. Its writes are safe meanwhile. |
| `cannot link with versions` | the peer runs a release that is more than one apart | Upgrade the older replica, one release at a time. Its writes stay in its folder meanwhile. |
| `the certificate of NAME states no role` | a depot has a certificate from before the upgrade | Run the command that the message gives, and copy the folder over. |
| `offers writes that nobody has signed for` | a train carries writes for which it has no signature, or is stolen | They usually arrive from a depot or from their writer, and the train's own are kept meanwhile. If it has the only copies and is not stolen, run `tideline accept-loss` on this replica while the train is linked. |
| 507 on writes | the disk is full | Free space outside the data folder. Writes resume by themselves. Never delete log files. |
| `discarding the prepared snapshots` | the reason follows; see [long gaps](../docs/long-gaps.md) | Nothing is lost, but long gaps cost this depot more until it has made them again. If it recurs, give it more disk or CPU. |
| `repaired ... wrong bytes`, `setting ... aside` | the disk returned bad data | Nothing at once: the replica [mends itself](../docs/disk-faults.md). Replace the disk. |
| `the end of the log is restored from its copy` | a power cut tore the last sector, or the disk has damaged it | Nothing is lost. If the power was not cut, replace the disk. |
| `whose store is damaged`, in `waiting_for` | that peer cannot make the snapshot that this replica needs | Link the peer to replicas that hold its writes. If they are gone for good, [give its store up](../docs/disk-faults.md). |
| it stays `restoring` on a full disk, with a store in `salvage/` | that goes only once a peer has read its own store through, which takes minutes, and which an earlier release never does | Wait, upgrade its depot, or make room. To do that with the store, stop the replica and move it to another disk, and keep it until the replica is `current`. |
| `it will be replaced once a peer that can refill it is linked` | the store was found damaged while the replica was alone | Get it a link. If it has no peers at all, restore a backup. |
| it stays `restoring` or `catching-up`, and is `held up` | it knows of writes that no linked replica holds | See [above](#waiting-for-writes-that-are-gone). Import what a backup has. |
| `Input/output error`, with an exit | the disk cannot read several files, or cannot write the log | Keep the disk, and [copy the folder to a sound one](../docs/disk-faults.md). |
| `cannot fsync`, and the process exits | the disk failed a write | Mend the disk and start it again. Nothing acknowledged is lost. |
| a clock warning | some wall clock is far ahead | Look for `clock_skew_millis` in `status --json` on the depots, and mend that machine's time. |

## Release 0.5.0

These passages were shortened or left out when [the manual's page](../docs/runbook.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases, and they supersede the sections above.

Commands find their replica, its certificate authority and a token in the config file that `--config` or `TIDELINE_CONFIG` names. Without one they call `http://127.0.0.1:7400`. Write paths in that file in full, without quotes, `~` or variables.

Most procedures end with `tideline status --until-synced 10m`. That succeeds once the replica is `current`, nothing waits in `salvage/`, and another depot has every write that the replica held when the command began. For a fleet's only depot, a train will do.

**Before you wipe a disk**, hand its writes over. Run `--until-synced`, start `journalctl -u tideline -f -n 0` in another terminal, and then stop the replica cleanly. It spends up to 15 s sending its clients' last writes. Wipe the disk only if
that terminal shows `handed over: another disk has every write`. If it shows `not handed over`, or nothing, start the replica and try again. Wipe one depot at a time, since the other copy may be on the next one. This covers [files](../docs/files.md) too, so a fleet's only depot that has files needs a second depot first.

### Installing

`bin/release` makes the archive, which includes a Java runtime, and the clients in `client-java` and `client-js`. It needs Linux with glibc and bash, on the architecture that it was built on. On any other Linux, delete its `runtime` folder and install JDK 25.

    tar -xzf tideline-0.5.0.tar.gz -C /opt && ln -sfn tideline-0.5.0 /opt/tideline
    ln -s /opt/tideline/bin/tideline /usr/local/bin
    tideline prepare                                     # makes a cache for quick starts
    /opt/tideline/deploy/allow-bbr                       # see "Radio links" below
    useradd --system tideline
    install -D /opt/tideline/deploy/tideline.conf -m 644 -t /etc/tideline        # then edit it
    cp /opt/tideline/deploy/tideline.service /etc/systemd/system
    cp /opt/tideline/deploy/60-tideline.rules /etc/udev/rules.d && udevadm trigger --settle    # see "Virtual machines" below
    echo 'export TIDELINE_CONFIG=/etc/tideline/tideline.conf' >/etc/profile.d/tideline.sh && . /etc/profile.d/tideline.sh

Put the same `fleet` name in every `tideline.conf`, so that two fleets with similar settings never merge. The data folder's path cannot contain an emoji or another character beyond U+FFFF.

Make the fleet's certificate authority once, with `tideline certs init --fleet NAME`, on a machine that is not a replica. Run all `certs` commands there. Back up its `certs` folder now and after each revocation.

To monitor the fleet, start Prometheus with [prometheus.yml](../deploy/prometheus.yml), which scrapes the depots and loads [the alerts](../deploy/alerts.yml). Then import [the dashboard](../deploy/grafana-dashboard.json) into Grafana. `tideline fleet`, on any depot, shows [the whole fleet](../docs/fleet-view.md).

### Virtual machines

A machine that is reverted to a snapshot of its memory would use its next tags a second time. So a replica looks for signs of a revert before each commit, and opens a new clock if it finds one.

| sign | what the replica does |
|---|---|
| The generation counter of the hypervisor's vmclock device has changed. | It opens a clock, and is `restoring` as on a restored disk. A write that was under way at the snapshot gets 500, since it may have been saved before the revert. |
| Only the device's disruption marker has changed, as after a live migration. | It opens a clock. |
| The wall clock has jumped by over 2 s. | It opens a clock. |
| The replica has not run for over 2 s. | It opens a clock. The next gap must be twice as long to count, and each day halves that again, so an overloaded replica opens only a few. |

Only the generation counter is certain, and it needs a recent hypervisor and guest kernel. With the other signs, the replica serves stale values until a peer shows that its disk is old. With none, [it can lose writes](../docs/failure-model.md#what-is-outside-the-model).

The replica reads `/dev/tideline-vmclock`, which [the udev rule](../deploy/60-tideline.rules) makes if the machine has `/dev/vmclock0`. In a container, pass the device in and name it with `--vmclock`. The log says `watching … for reverts` at each start.
The counter also changes when a machine is merely saved and resumed. A depot then waits for all its trains to answer its roll call, so stop the replica before you save its machine.

This has been tested against a file that stands in for the device, laid out as the kernel's `vmclock-abi.h` describes it. It has not been tried under a real hypervisor, and neither has the udev rule.

### Sizing disks and links

Unless it has a [scope](../docs/scopes.md), a train holds all the data, and needs the same disk as a depot. The last column is for 30,000 small writes a second. To find your own bytes per write, divide `log.bytes` by `log.writes` in the status of a replica with over 100 MB of log.

Set `log-retention` above the longest routine outage, since a longer outage costs a snapshot. Set `log-max-size` above the first row.

Give a depot four times the bandwidth that its trains need to stay current. When its link is full, it [queues returning trains](../docs/depot-link.md). If `tideline_uplink_wait_seconds` is often high, list a second depot on those trains. To leave room for other traffic, set a limit such as `uplink = 500Mbit`.

A train on a slow link takes a long gap [compacted](../docs/long-gaps.md), which skips overwritten values. Set `catch-up = exact` on a train whose change feed must have every write. Leave depots at their default, `exact`, since a depot that skips writes forces a snapshot on every train that lacks them.

### Radio links

Run `deploy/allow-bbr` as root on depots and trains, or on a container's host. It permits BBR now and at every boot, and open links switch within ten seconds. On machines other than x86-64, it makes BBR the default for all programs. Until you run it, the status has a `network_warning`. A TCP proxy that sends over the radio needs BBR too.

### Starting a fleet

1. Run `tideline certs issue --role depot depot-1 depot-2`. Copy each depot's folder from `certs` to its machine as `/etc/tideline/tls`, owned by `tideline`.
2. In each `tideline.conf`, set `name`, `role = depot` and `listen = 0.0.0.0:7500`, and list the other depots as `peer`s.
3. An empty depot cannot tell a new fleet from a lost disk, so tell one of them. Run this there, and press Ctrl-C once it says `ready`:

4. Run `systemctl enable --now tideline` on every depot. They are `restoring` until all have answered.
5. Run `tideline status --until-synced 10m`.

### Adding a train

1. Run `tideline certs issue train-17`, and copy `certs/train-17` to the train as `/etc/tideline/tls`, owned by `tideline`.
2. Set its name and two or more depots in `tideline.conf`, and a [scope](../docs/scopes.md) if its link is slow. The depots need no change.
3. Run `systemctl enable --now tideline`, on a fast link. The train takes writes at once, and is `restoring` until it has fetched everything.
4. Run `tideline status --until-synced 1h`.

A new train or depot also refuses reads until every depot has been in reach, because a depot that is down may hold writes of an earlier disk with that name. Its status names those depots. If you know that the name has never been used, stop the service, and run this until `tideline status` no longer says `restoring`. Then press Ctrl-C and start the service again.

    runuser -u tideline -- tideline serve --config /etc/tideline/tideline.conf --new-name

### Adding a depot

1. Run `tideline certs issue --role depot depot-3`, and copy `certs/depot-3` to the new machine as `/etc/tideline/tls`, owned by `tideline`.
2. In its `tideline.conf`, set `name`, `role = depot` and `listen = 0.0.0.0:7500`, and list every other depot as a `peer`. Copy their `tokens` file, if they have one. Do not give `--new-fleet`.
3. Run `systemctl enable --now tideline`. The depot is `restoring` until it has fetched everything. If another depot is down, [say that the name is new](../docs/runbook.md#adding-a-train).
4. Run `tideline status --until-synced 1h`, and check that `tideline fleet` on another depot lists the new one.
5. Add its address to the `peer` lines of the trains that should use it, and restart those. Add it to the other depots' lines too. That can wait for their next start, since a link carries writes both ways, whichever end dialled.

### Yards and coupled trains

Trains that share a link or run together should be [neighbours](../docs/neighbours.md). Read [the security note](../docs/security.md#neighbours), and give each `--listen 0.0.0.0:7500 --neighbour auto`. Let TCP port 7500 and UDP port 5353 pass between them. Where multicast is blocked, list the others with `--neighbour HOST:PORT`.

`tideline status` shows where a train's writes come from. In a healthy yard, just one train names a depot. If several do for over a minute, their log lines that begin with `following` say why.

A train may hold the only copy of a neighbour's writes, which `unsent_writes` does not count. So run `--until-synced` before you remove its `--neighbour`.

### Retiring a train

1. Stop its applications, and hand its writes over, as at the top of this page. **If that fails, do not wipe the disk.**
2. Run `systemctl disable tideline`.
3. Run `tideline certs revoke train-17`, and copy `certs/revoked.pem` into one depot's `tls` folder. The links carry it to the rest.
4. Run `tideline fleet --retire train-17` on any depot, so that nobody waits for the train.

### A stolen train

1. Run `tideline certs revoke train-17`, which cannot be undone. Copy `certs/revoked.pem` into any depot's `tls` folder. Within seconds every linked replica refuses the train, and the others do once they link.
2. Check that `tideline status` counts the same revoked certificates on each depot. Copy the file by hand to any depot that is cut off.
3. Run `tideline fleet --retire train-17` on any depot. Until you do, the fleet still waits for the train as for any absent member.
4. [Replace](../docs/runbook.md#rotating-certificates-and-tokens) each token that was on the train, on every replica that accepts it.
5. Review the writes whose tags have the train's name, because revoking undoes nothing.
6. Compare the depots' `/v1/digest` at a quiet moment. If they differ, the thief gave them different writes under one tag. Find those records by comparing exports, and delete each at every depot that has it. Once the digests agree, write again the records that should stay.

**If the train comes back, wipe it before it links,** since the thief could have put anything in its data folder. Reinstall it, and [add it](../docs/runbook.md#adding-a-train) again with a new certificate and tokens.
If it had unsent writes, keep a copy of the old folder. Serve that elsewhere with `tideline serve --name train-17 --role train --data COPY --isolated`, and review the records before you enter them again.

### A depot that is down

Its trains move to other depots, which keep their new writes safe at once. With TLS, a train may also carry the depot's last writes, which no other depot has. No depot can tell those from a thief's forgery, so it holds them back, along with that train's later writes. The status of the depot that holds them then says `trains carry writes that only a depot can vouch for`.

### Replacing a depot

Its trains move to other depots by themselves. If the old machine still runs, hand its writes over first. Otherwise its last writes are lost unless a peer has them, which `wait_for=peer` ensures.

1. Run `tideline fleet --retire depot-1` on another depot.
2. Run `tideline certs revoke depot-1`, and copy `revoked.pem` to another depot. Only then run `tideline certs issue --role depot depot-1`.
3. Install the new machine with the same name, address and peers, and an empty data folder. Start it without `--new-fleet`.
4. Run `tideline status --until-synced 1h`.

Retiring the name lets the new machine answer without waiting for absent members. If one of those holds the old machine's last writes, they appear when it returns.

#### The roll call

If you leave out step 1, as you must for a fleet's only depot, the new machine cannot know who holds the old one's last writes. So it asks every other depot, and every train that lists a depot. This is its *roll call*. A member answers by linking with any depot and delivering its writes.

Until all have answered, the new depot refuses its clients' reads. Its trains still exchange writes with it, but they say `catching-up`, and move to another depot if they list one. To end the wait:

1. Run `tideline status` on the new depot, which names the members that have not answered.
2. Let each of them link with a depot.
3. Retire any that are gone for good, and [do without](../docs/runbook.md#doing-without-an-absent-member) those that will be away for long.
4. If the status names a `peer` address at which there is no member, take that line out and restart.

### Replacing a train

If the old computer still runs, hand its writes over first.

1. Run `tideline fleet --retire train-17` on any depot.
2. If the old computer has left your hands, run `tideline certs revoke train-17`, and copy `revoked.pem` to a depot.
3. [Add the train](../docs/runbook.md#adding-a-train) again, with an empty data folder.

Without step 1, the train refuses reads until every depot has answered its roll call, which takes seconds if they are all in reach. A train with neighbours also waits for every other train that has neighbours, even one that is switched off.

### Retiring a depot

Retire a depot that is gone for good. If only one other depot is left, that one stays `offline` until you do, and its outbox grows.

1. If the depot still runs, hand its writes over.
2. Run `tideline fleet --retire depot-1` on another depot.
3. Revoke its certificate, and remove it from the `peer` lines. Otherwise a last depot that later gets a new disk stays `offline`, waiting for that address.

### Waiting for writes that are gone

| it waits for | that ends by itself when | if that will never happen |
|---|---|---|
| a depot that it was linked to when it crashed or lost power | that depot is in reach again | Retire the depot, or [do without it](../docs/runbook.md#doing-without-an-absent-member). |
| a depot that may know its name | that depot is in reach | Retire the depot, or [say that the name is new](../docs/runbook.md#adding-a-train). |
| writes that it has seen as a scoped train, and that the depots have lost | a full train or a backup brings them back | [Give it an empty folder](../docs/scopes.md#a-scoped-train-is-no-copy). |

#### Accepting a loss

`tideline accept-loss` gives up the writes that a replica is waiting for. Intact writes that were *parked*, which means saved but hidden behind the lost ones, then appear. They get new tags if an earlier write of their writer is lost.
A write with two tags could bring a deleted record back, so the command first hears from every member that may still hold the lost writes. For a depot, that is every depot and train. For a train, it is the depots and its neighbours, and also every train while a depot is `restoring`.

1. Let the replica link with a depot, and catch up.
2. Run `tideline accept-loss` on it, with an admin token. If it exits with 0, you are done. If it says that intact writes wait in `salvage/`, go to [the next section](../docs/runbook.md#recovering-writes-from-salvage).
3. Otherwise it names the members that it has yet to hear from, and goes on by itself. Let each of them link with a depot for about a minute. They need not be linked at the same time. During an upgrade from 0.4.0, that depot must be an upgraded one.
4. If a member is gone for good, [revoke and retire it](../docs/runbook.md#retiring-a-train). Do not retire one that will come back.
5. Run `tideline status --until-synced 10m`. Meanwhile `tideline status` names the members that are still unheard.

If the replica restarts before the command has finished, start again from step 2. If the status still counts parked writes afterwards, run the command again with `--force`, which also gives new tags to other writers' parked writes.

With TLS, a depot does not take a train's word that a neighbour's write may do without the lost ones. If the train's status then says that a depot holds its writes back, run `tideline accept-loss --trust TRAIN` on that depot.

#### Recovering writes from `salvage/`

Do this if `accept-loss` says that intact writes wait in `salvage/`, or the status still says `salvage_waiting`. If several replicas need it, finish one before you begin the next, and leave out the lines whose `salvaged.tag` you have already imported.

1. Stop the replica.
2. Run `tideline salvage DIR >saved.ndjson` on its data folder, not on a copy. Send the output to a file, not a pipe. Read the warnings, and if the command fails on a read error, run it again. The file has the intact writes that the replica lacks, except those that `accept-loss` saves by itself, so it may be empty.
3. Start the replica, and [accept the loss](../docs/runbook.md#accepting-a-loss) until that command exits with 0. Add `--force` if step 2 could never finish. Unless the file is empty, the replica stays `restoring`.
4. Look through the file, and delete any lines that you do not want.
5. Run `tideline import saved.ndjson` on the same replica, with an admin token. Other replicas refuse the lines. Repeating this saves no value twice, and a value that somebody else has written meanwhile becomes a conflict. To import nothing, run `tideline accept-loss --discard-salvage` instead.
6. If step 2 wrote `DIR/salvage/review.ndjson`, the damaged store could not tell whether those values had been removed. Copy the lines that are right into another file, change `doubtful-` to `salvaged-` in each `op`, and import that file. Then run `tideline accept-loss --discard-salvage`.
7. Stop the replica, move `salvage/` away, and start it.
8. Run `tideline status --until-synced 10m`.

To change a line's values, remove its `salvaged` member and the `salvaged-` in its `op`. That makes it an ordinary write, which any replica takes.

#### Doing without an absent member

To answer reads while a member is away that will come back, run `tideline accept-loss --without train-17,train-18`. The replica then answers without any writes that only those members hold, and takes them when they return.
That is not enough after damage, or for parked writes, since the absent members may hold the originals of writes that would be copied. The replica then waits until those members are heard or retired.

### Backing up

Replication protects against lost machines, but it also copies mistakes. `tideline backup FILE` saves a running replica as of one instant, and `tideline verify FILE` checks the result. A backup holds only [the files of that replica](../docs/files.md#where-the-bytes-are). `FILE` may be a pipe or `-`, and then only the exit code tells you that the backup is whole.

`tideline restore FILE --data DIR` makes a data folder from a backup. With `--name`, it seeds a new train without a long download. Run as root, it gives the files to the owner of `DIR`, so first run `install -d -m 700 -o tideline -g tideline DIR`.

A folder that was restored, copied or moved to another file system starts as `restoring`, and catches up with the fleet. If no sound replica is left, retire every member that is gone, and then [accept the loss](../docs/runbook.md#accepting-a-loss) on the restored depot.

### Undoing a mistake

Serve a backup from before the mistake with `--isolated`, so that no peer can bring the mistake to it. Do this on the replica that made the backup, or give `restore` this replica's `--name`.

The copy stays `restoring`, so reading it needs `--allow-partial`. Once it says `ready`, import the records that you need into the fleet:

    tideline export old.ndjson --config /etc/tideline/tideline.conf --url 127.0.0.1:7401 --allow-partial
    grep '^{"collection":"defects",' old.ndjson | tideline import
    kill %1 && wait && rm -r /var/tmp/old

The import puts each record back as a new write, and leaves records that were created since. A record of over 16 MiB comes back in several steps.

### Rotating certificates and tokens

Run `tideline certs issue NAME...`, and copy each new folder over that replica's `tls` folder. The replica logs `reloaded certificates` within seconds, and needs no restart. The old certificate stays valid until it expires, so revoke the name first if its key has leaked. A revoked name stays a member until you retire it.

### Rolling upgrades

1. While the fleet still runs 0.4.0, run `tideline fleet` on a depot. If it says that a *feature level* waits for some members, upgrade those to 0.4.0 or retire them, and give each depot a certificate with its role. Go on when `feature_level_awaits` is empty in that depot's status.
2. Take a backup of one depot, because an upgraded folder cannot be downgraded.
3. Upgrade one replica at a time. Its clients get no answer during the few seconds of its restart.

4. Run `tideline fleet` to see which members still run 0.4.0.
5. Optionally, set `min-peer-version = 8` on the depots. A replica that was missed then receives no writes, though its own still arrive.

A replica that is upgraded before step 1 is done still takes writes and keeps them, but it links with no replica of 0.4.0. Its status and its log say that it `was upgraded before the fleet reached feature level 2`. Finish step 1, and it links by itself. If `feature_level_awaits` names that replica, retire it with `tideline fleet --retire NAME`. It loses nothing, and is a member again at its next link.

### Tombstones are not being reclaimed

`TidelineReclaimingHeldBack` means that [old tombstones](../docs/reclaiming.md) are piling up, which costs disk but harms no data. `reclaiming.held_back_by` in the status says why. On a depot, the cause is usually another depot that is down. Bring that one back, revoke it, or wait 30 days. On a train, check that its depot's `reclaim-after` is set, and is no longer than the train's.

### Replicas that differ

1. Find the peer and the range of keys in `scrub.last_divergence`, in `tideline status --json`.
2. Read that range on both replicas and on a third, with `GET /v1/records/COLLECTION?after=ID&limit=10000`. The replica that differs from the other two is wrong. Read twice, since a record may be changing.
3. Hand the wrong replica's writes over, as at the top of this page.
4. Move its data folder away, keep that for the report, and [replace the replica](../docs/runbook.md#replacing-a-train). Test its memory too.

### When something is wrong

| you see | it means | what to do |
|---|---|---|
| `states no role` | A depot's certificate predates the upgrade. | Run the command in the message, and copy the folder over. |
| `offers writes that nobody has signed for` | A train is stolen, or has lost the signatures for writes that it carries. | If it is stolen, revoke it. If it is honest and has the only copies, run `tideline accept-loss --trust TRAIN` here. That gives up no writes, and lasts until the train has delivered, its key changes, or this replica restarts. |
