# Imports, the clients and the commands' start

These figures come from a machine at a load of 70 to 190.

## Import

The command made a JSON generator for every value, wrote each edit twice to learn its size, and ran a pattern over each batch. Removing those left the wall time much as it was, and the command's CPU at 19 to 22 µs a record, against 19 before. The machine's load differed between those runs, so no gain is shown, although those methods have left the profile.

The command now waits for the replica for five sixths of the time in which a batch is on its way. The replica parses a batch and then commits it, and the commit lane alone takes about 14 µs a record: 41% to encode blocks, 22% to sort the writes into the store, 19% to prepare them and 14% to sync. That is more than PostgreSQL takes for everything, so the target of 1.5 times needs the lane's work spread over cores.

Three batches in flight gained a quarter in a prototype. We left that out, because a refused batch would leave a gap before saved ones, and `--skip` could no longer be exact.

## The commands' start

The start-up cache was trained on a replica only. Adding the client's classes would have every replica load them, so short commands have a second cache, trained against a stub. It cut a `get` from 1.3 to 1.5 CPU-seconds to 0.9, in three alternating pairs.
Plain HTTP also no longer loads the JDK's trusted certificates, which had taken a fifth of the rest. With both, `bench interfaces` measured 0.52 and 0.69 s against 1.56.

About 0.4 of what remains is picocli, whose classes the JVM loads from the jar and not from the cache.

## The clients

The Java client shares the import's savings. With 16 threads it reads at 0.5 to 0.8 of the rate of a bare socket, and did at 0.36 before. The TypeScript client was not changed or measured.
