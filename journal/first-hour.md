# A newcomer's first hour with 0.4.0

A model that wrote none of Tideline used it from the README and `docs/` alone, on real processes on one machine. This page records what it tried, what it found, and what it left.

## Everyday features

| tried | result |
|---|---|
| the tour, the README's TypeScript, the API guide's Java, `bin/tideline demo` | They worked as written. |
| about 65 imports: CSV as Excel saves it in several locales and encodings, pandas' CSV, ragged and cut files, JSON arrays and lines, GeoJSON, MongoDB's dumps, pipes | Each gave the right records, or an error and no records. Only the error for an archive named a wrong cause. |
| config, token, key and certificate files with a byte-order mark or in UTF-16 | The replica read them all. The Java client and `--ca` refused a `ca.pem` in UTF-16. |
| data paths with `~`, `$`, quotes, spaces, an emoji, or no value | Each was served or refused as documented. |
| backups through links, dangling links, FIFOs, `/dev/stdout`, `/dev/full`; a cut backup | All were right. |
| `HEAD` on ten paths, nine conditional and range headers on a read | All were right. |
| `--http-cert` with swapped, mismatched, encrypted, EdDSA and PKCS 12 files, and a renewal through links | All were right. |
| roles and reissue of certificates, and a train's expiring certificate, low disk and full disk in the fleet view | All were right, and each warning went when its cause did. The warning for damage was not tried. |
| idempotency keys, live counts and `skippingMistyped` in the clients | They worked. The guide did not say on which object `withIdempotencyKey` is. |

## The runbook

Two fleets of three depots and two trains ran under TLS. Each began on the previous release. Every replica took up to 20 writes a second throughout, half of them with `wait_for=peer`, and exports were compared with the answers that the writers had recorded.

The first fleet was upgraded depots first, and the second with a train first. Between them they went through these steps:

- replacing a depot and a train, with and without retiring the name, and replacing the only depot;
- destroying a depot that was cut off, whose last writes only a parked train held;
- restoring a backup of the previous release, seeding a train, undoing a mistake, and losing every disk but a backup;
- damaging a log, a store, and both, and copying an old folder into place;
- `accept-loss`, `salvage` and the import of its output, on a lone depot that had lost its outbox too.

No write that a peer had confirmed was lost, apart from the case in which every disk was destroyed. Five of the 35,000 that were compared were lost. Each had been saved only on a disk that was then wiped without a hand-over, as the runbook warns.

A third fleet, founded at feature level 1 on `70ae9362`, went through the destroyed depot and the damaged train again. It lost one such write, and its five digests agreed.

One false alarm: a depot flapped with `unknown family of messages`. Its peers ran a build from ten minutes earlier, with the same unreleased link version.

## What was fixed

**A newer revocation list could fail to cross a link.** A replaced depot showed one revoked certificate, while its linked train knew of two. If an end reads its peer's digest before it has sent its own, its first message already has its lists. The peer merged those, learnt nothing, and sent nothing back.
The reminder after a minute need not help, since it draws the same answer and resets the other end's reminder. The earlier test used a depot with no list at all, which sends only a digest. Now an end that learns nothing from differing lists sends its own, once for each digest. The new test repeats the race seven times, and failed in the sixth without the fix.

**A missing `int` in a Java class with setters read as 0.** The client cannot tell `int n;` from `int n = 0;`, so it had been left alone. But 0 is a value that nobody wrote, and a record class already refused it. The options were:

| option | why not, or why |
|---|---|
| leave it, with a note | It is a silent wrong answer. |
| refuse every missing primitive | It breaks `int retries = 3`, which is a deliberate default. |
| wrap each of Jackson's setters to note its use | Jackson bypasses the wrapper in a class that also has a constructor with parameters. This was judged from its design, and not run. |
| buffer each object and look at its names | It copies nested objects again at each level, and may respell numbers. |
| **note the names as they are parsed, and refuse a missing primitive that is still 0 or false** | Chosen. Aliases, subclasses and prefixes still work. A class that is read through a builder, or a field with no getter, is not checked. |

**The Java client now reads `ca.pem` and `revoked.pem` in UTF-16.** It cannot share the replica's decoder, which needs Java 25 and another library. Dropping every byte that is not ASCII would be shorter, but would break a DER file.

**Two errors named the wrong cause.** A zip or tar file was blamed on its encoding, and a request body with a byte-order mark on its braces.

**A damaged train with no link was steered to `accept-loss`,** when a link was all that it needed. Its status now says that first.

## Seen and left

- Under steady writes, the status estimates times such as `2 writes, about 1 min 12 s left` for a backlog that lasts milliseconds.
- `fleet` says that the feature level waits for a train that is already upgraded, while that train's depot is not.
- `verify` calls a backup that was packed with gzip damaged, and `export x.gz` writes plain text.
- A data folder that is a file, and an unknown `--encoding`, are refused with the name of a Java exception.
- A column of addresses such as `10.100.200.100` makes the import ask for the decimal mark. `--text` settles it.
