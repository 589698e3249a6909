# The client, the page and the runbook

All figures here come from a 32-core machine that other work kept busy, so read them as ratios.

## Which HTTP client?

We began with the JDK's `HttpClient` (69411ee), to need no library. The first YCSB run read only 5,300 records a second.
A loop of 32 threads fetching one 1 KB record, warmed up, showed where the time went:

| client | reads a second | its CPU a read |
|---|---|---|
| JDK `HttpClient`, one to a thread | 21,000 | 279 µs |
| the same, completing on its selector thread | 30,000 | 199 µs |
| the same, one shared by all threads | 20,000 | 94 µs |
| `HttpURLConnection`, blocking | 58,000 | 54 µs |

Every call of ours blocks, so handing it between threads buys nothing. The JDK's client also has no time-out on a body that falls
silent, which is what a tunnel does to a change feed; that had cost a class of its own. `HttpURLConnection` was fastest, but by default
it keeps five idle connections and may send a POST twice, and both are settings of the whole JVM. Apache's blocking client has neither
fault, and won (619d155), at the price of three jars. YCSB on 100,000 records and six cores, JVM warm-up included:

| operations a second | load | A | C |
|---|---|---|---|
| JDK, three runs | 1,700 to 2,800 | 2,600 to 3,700 | 3,600 to 5,300 |
| Apache, one run | 3,900 | 6,300 | 11,100 |

A wrong guess: that the HTTP client was also why a command takes about a second. `--help` alone takes 0.9 s of the 1.1 to 1.3.

## Numbers must keep their spelling

Resolving a conflict writes back a value that was read, and so does an import. Read as doubles, `12345678901234567890.10` would be
changed on the way. The Java client's `Json` copies number tokens as text, and the page uses `JSON.rawJSON`. In a browser without
that, the page still shows records, but refuses to resolve.

## The fleet view

There is no registry, so a depot knows only who is linked to it, who was, and whose writes it holds. We show those as current or
behind, silent, and elsewhere, rather than spend link bytes on gossip about every train. The cost: a train that has moved to another
depot looks silent here, and a restarted depot forgets who was absent. The example alert therefore asks all depots.
At 2,400 the page draws a square for each and rows for the 50 most urgent. That size is tested in Chromium by multiplying one real
link in the status; the largest real fleet that we looked at had 35 trains on a depot. Looking found what the tests had not: see `bugs.md`.

## What of the runbook was tried

From the release archive, as an unprivileged user, with TLS, two depots, three trains, 500,000 records and a client writing throughout:
adding a train (5 s to synced), retiring and revoking one, replacing a depot killed with its disk (6 s), rotating all certificates, and
restarting each replica in turn (2 to 7 s each). All digests then agreed, and none of the 2,334 acknowledged writes was missing.
Backup, restore and token rotation were tried separately. A real Prometheus evaluated all the alerts against that fleet, with their
delays removed and two thresholds widened, and the five that we provoked fired.

Not tried: the unit under a running systemd (it passes `systemd-analyze verify`), and an upgrade between two different releases.
