# The archive, and walking the runbook from it

## The problem

A model that followed the runbook as a new operator got stuck within minutes. Both releases unpacked into `tideline-0.1.0`, so the upgrade overwrote the way back.
Every train needed a JDK 25, `tideline` was not on the path, and under `--http-tls` or `--tokens` each command needed three flags that the runbook did not give.
Our tests had missed all this, because they start replicas from the source tree, as root, and build each command for themselves.

## The runtime

`bin/release` asks `jdeps` which modules the jars use, and has `jlink` make a runtime of those. The archive grew from 131 MB at 0.1.0 to 172 MB, and the runtime is 106 MB unpacked.
A list written by hand could leave out `java.desktop`, which only Jackson names, but it would go stale with the next library. We did not measure that saving.

`jdeps` cannot see a module that is loaded by name. So the script then runs `tideline prepare` on a copy of the release, which links a depot and a train over TLS, and fails if that does.
The launcher prefers the release's runtime even to `JAVA_HOME`, which is usually set for some other program.

## The walk

It was run twice on the 0.2.0 archive, as a user with no account and no privileges, with every JDK hidden except one that only 0.1.0 was told of. `/tmp` was a read-only mount in one run, and a
`noexec` mount in the other. Two depots and three trains had TLS on their links, HTTPS and tokens. Each had a folder of its own in place of `/opt`, `/etc` and `/var`.
Both runs were repeated at `26d6ed9`, after the mends below, with the same results.

| step | what was seen, in both runs |
|---|---|
| Upgrade two depots and a train from `9e0b540`, one at a time | Each was synced again, and the mixed fleet took a write. |
| Look at what an upgraded depot has mapped | It had the class cache, RocksDB, zstd, BoringSSL and epoll, all from the release. |
| Go back by moving the link | The old release showed the records, and caught up. |
| Go back after a record of 400 KB | The old release refused the folder, as the runbook says, and restored the new one's backup. |
| Back up, verify, and seed a new train from the backup | The train became current. |
| Install an empty train, with `neighbour = auto` | It found the other by multicast DNS, and took its writes from it. |
| Undo a delete from a backup | The record came back. |
| Revoke a train at one depot, and replace the tokens | Both depots refused it within the ten seconds that we waited, and the old token got 401. |
| Wipe that train, and add it again | The thief's write never reached the fleet, and could be read from the old folder. |
| Export all five | The exports were identical. |

**Not run:** there was no systemd, so `serve` was started by hand with the unit's command line, and the unit's sandbox is untested. Nor were the steps that need root: `useradd`, `allow-bbr`, and writing to
`/usr/local/bin` and `/etc/profile.d`. The fleet held a handful of records, so the walk says nothing about time.

## What it found

- **A restored folder could be read by every user.** Backups were already private, but "Undoing a mistake" unpacks one in `/var/tmp`. A data folder that Tideline makes is now its owner's alone.
- **0.1.0 hung in `prepare`,** under either mount, until we ended it after half a minute. It needs a temporary folder for zstd, so the walk gave it one, and the runbook says that going back needs one, and a JDK.
- The runbook had no steps for the first depots. It told the owner of a recovered train to start it before it had a certificate, and its `export` raced the start of the copy that it reads.
- After the change of version, a source tree held the command line's jar for both versions, and the old one came first on the class path. The build now deletes it.
- `jcmd`, which is in the runtime, cannot attach while `/tmp` is read-only.

## Fixtures

`record.py` now builds the archive and records that, so the fixtures come from what is shipped. A recorded link holds only the common kinds of message, so `MessageSpecimens` adds a frame of every kind, and a test fails if a kind has none.
An index, a staged transfer and the view of the fleet can all be made again, so a build that could not read them would still give right answers. Their tests therefore check that the old files were *used*. With those files spoilt, all three failed.

## Smaller decisions

**`--config` on every command** could have been left to three variables in a profile. But those repeat what the config file says, and put a token in every shell. The file's token is used only for the file's own host,
so that `TIDELINE_CONFIG` in a profile cannot send it to whatever `--url` names.

**A tunnel is no longer a warning.** Our first mend took any plain `IOException` in a handshake for an outage. The test, which closes, resets and stalls a link in turn, showed that Netty wraps a reset in an `SSLException`.
A refused certificate, or a peer without TLS, is still a warning, and `tideline_refused_links_total` counts both kinds as before.

**`backup` refuses to overwrite, and does not ask,** since it mostly runs with nobody there. That breaks a nightly job that reuses one name, but loudly. The alternative lost, in silence, the one backup from before a mistake.
