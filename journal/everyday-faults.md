# Faults of the first hour

A model tried the product as a new user would, and these went wrong. Each was reproduced on release 0.3.0 first. This page says what the kind of each fault was, and which fixes lost.

## Errors in another language

Java and RocksDB hide `errno`, and the code looked for libc's English words. With `LANGUAGE=de`, a disk with no inodes left ended the process.

| option | verdict |
|---|---|
| Unset `LANGUAGE` in the launcher | It would not cover an embedded server, or musl, whose English differs. |
| Call `setlocale(LC_MESSAGES, "C")` | It must run before the first failure, so every entry point would have to remember it. |
| Ask `strerror` for each error's text at the moment of comparing | Chosen, as `SystemError`. It has no state, and users keep their own language. |

It assumes that the text is UTF-8, which the launcher arranges. A host with translations, a legacy encoding and no `C.UTF-8` is not covered.

## An emoji in the data folder's path

RocksDB's binding passes paths as modified UTF-8, so for a character beyond U+FFFF it looks in another folder. Its "no such file" was taken for damage, and a sound store was set aside.
Such a path is now refused before anything is touched, and "no such file" counts as damage only if Java cannot find the file either. Opening the store through `/proc/self/fd` would have made the name work, but would put a meaningless path in every error, for a rare wish.

**A wrong first fix.** I also demanded that the file's folder exist. Deleting `store/` under a running replica then gave 500s for ever, where 0.3.0 reports damage and so can be refilled. No test showed it. A comparison of the two builds by hand did, and the condition went.

## Paths that are probably slips

`data = "/path"`, `data = ~/db` and `data =` each named a new folder under the working directory. Reading them as meant looked kinder, but it loses data on upgrade: a train that has been running in `./~/db` would start empty in its home folder, and strand its unsent writes. So all are refused, by one converter for every path of every command.
A relative path is still taken from the working directory, since trials and tests rely on that.

## Outputs

`--overwrite` renamed a new file over whatever had the name. Now a link is followed and its target replaced atomically, a pipe or character device is streamed to, and `-` is standard output. A dangling link is refused, since it usually means a disk that is not mounted.

## SIGHUP

The JVM takes it for "stop", and the stop's exit status of 0 kept systemd from restarting the replica. Operators mean "reload", which a replica does by itself, so it is ignored. The same hook would have reported 0 after an exception on the main thread; that now halts with 1. The unit restarts after any exit.

## HTTP

`HEAD` sends no length, which RFC 9110 allows. Making each body only to count it would run a whole export. Conditions on a large record are checked inside the read that makes the body, so they cannot pass on one version and send another.
Two duties are left undone on purpose. A request with no `Host` is still served, since refusing it helps nobody. A `PUT` that creates a record still answers 200, since a blind write does not read the record.

## Dialling

Only a name's first address was dialled. Taking the next address at each retry would have been five lines, but a dead IPv6 address would then cost up to a second after each tunnel, and a train waits only 500 ms for the depot that it prefers. So the addresses race, 250 ms apart, and the one that last spoke goes first.

The fixed timeout of 2.5 s was suspected of keeping slow links down. It did. These are single runs with TLS, between two network namespaces joined by `wirefilter`, and give the time until a new train was current:

| round trip | 0.3.0 | now |
|---|---|---|
| 2.0 s | 12 s | 12 s |
| 3.0 s | no link in 110 s | 19 s |
| 4.4 s | not run | 84 s |

Raising every dial's timeout to 10 s would leave about 13 dials of each train waiting at a depot that is slow to accept, in place of 3, and all would then start TLS. So one dial at a time is patient. Beyond 5 s, TCP and TLS together outlast the 10 s after which any link counts as silent. Why 4.4 s is so slow was not isolated.

## A certificate for browsers

`--http-cert` is read with Bouncy Castle, since ACME clients and OpenSSL write three forms of key. The commands call their own replica at 127.0.0.1, which a public certificate does not name. Choosing the certificate by SNI would have served them, but not a browser that calls an address with a company's certificate. So the commands pin the leaf that the config file names, which also keeps the token from whoever else takes the port.

## A train's health

With only depots scraped, nothing told of a train's certificate, disk or damage. The fleet view's messages are frozen, so health has a family of its own.

| option | verdict |
|---|---|
| Each depot shows only its own trains | It is enough for Prometheus, but `tideline fleet` would be right at only one depot in sixty. |
| Relay reports with their ages, as the view does | Each hop's delay makes a report look newer, so two reports could chase each other round a cycle of depots. |
| Relay the latest by a stamp that the first depot gives | Chosen. The order is the same everywhere, so relaying ends. A first-hand report always outranks what is held. |

Free space is news only after it moves by a tenth. The table is not saved, because peers and trains refill it. It is sampled every 5 s, so damage that is found and wholly repaired between two samples is not reported. It has run with six replicas, and not at the railway's size.

## The package cycle

`auth` used one string constant of `records`. The compiler inlines constants, so ArchUnit saw no dependency. `LayeringTest` now also looks for cycles among the imports in the sources.

## Under load

Three depots, one of them on 0.3.0, and three trains ran with `LANGUAGE=de`. The trains' depot name had one refusing, one silent and two good addresses. Eight clients wrote and read conditionally, half of them by HTTPS. Meanwhile the new replicas got SIGHUP six times, the HTTPS certificate was replaced six times, backups were piped into `verify`, a depot was killed, both new depots were frozen for 35 s, and a train's disk was filled.
No request of those clients failed or was answered wrongly in 12,155 rounds. All 12,163 acknowledged records were on each of the four replicas that were checked. Both new depots warned of the full disk and of an expiring certificate.
