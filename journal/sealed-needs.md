# Seals that cover what came before

## The problem

[A seal](seals.md) proved a block's contents and not its place. A stolen train could therefore show a cut-off replica a real write without its cause, in four ways. Only the first had been known.

1. It skips a sealed block in a stream, or puts a later one in a parcel with no needs.
2. It cuts earlier rows out of a sealed block, or changes their order. A cut block carries its original, but each row was checked alone.
3. It gives a clock that such a block opens other parents.
4. It takes a blind write's block out of its parcel. Nobody then removes the values that the write replaced.

## What makes it hard

The fix is to sign the signer's map with each block. But a map of 2,400 writers takes 26 KB, and a follower's write takes 132 bytes. Only the last option was built, so the others' figures are arithmetic.

| option | why it lost |
|---|---|
| The whole map in each seal. | 1 Mbit/s to each train of a quiet fleet, and 2.5 Mbit/s from each follower. |
| Name only the signer's previous block. | **Unsound.** The victim may have that block under another signer's seal, without what this signer held before it. |
| Name a position in a depot's log. | At first contact the receiver cannot tell whether it holds that position without the map. |
| Check a signed map at the end of the stream. | Nothing could be shown until a backlog of gigabytes had ended, and the order inside it would be unproved. |
| Store the needs as changes from the holder's own map. | Every log, parcel and link would recode every seal, and a resumed message must have the same bytes. |
| Changes from a map that is renewed every ten minutes. | About 3 KB on each live block. Ten followers would add half to each other's logs. |
| **A base map that seals name by its hash, and up to 16 more heads.** | Chosen. |

## The design

- **What is signed.** In a stream the needs are the signer's log as far as the peer holds all of it (`HeldPrefix`). The peer's own map would be simpler, but differs for each train, and 700 trains would cost a minute of signing. In a parcel they are the parcel's needs.
- **Honest trains never wait.** Whoever logs a sealed block held its needs first, so its own log is in an order that passes.
- **Base maps travel like certificates.** Each goes ahead of the first block that names it, as changes from the last on that link. A follower's own seals mostly reuse its depot's last one. A fleet of up to 17 writers has none.
- **A train saves them** in `outbox/base-maps-*`, before the blocks, and drops them after its log. There is one copy. If it is lost, peers take those blocks from somebody else, or after `accept-loss --trust`.
- **The check** (`WriteCheck`, `SealedOrder`). A stream waits until the needs, and any earlier rows that were cut out, are held. A parcel gains them as needs, and is parked.
- **A blind parcel's blocks have no seals.** The signature on the whole parcel is their only proof. So a train that has admitted a neighbour's blind write can pass it on only as that parcel. Once the parcel is settled and released, a peer that lacks the write must get it from a depot.

The last rule made parcels the usual way for such a write, and a test then showed an older fault. The parcel of the removals did not need the blind write, so a depot could admit it first, and answer 404 for a record that had only been replaced. It needs that write now.

| measured on one busy machine, for maps of 2,400 writers of which 1,700 write | |
|---|---|
| a whole map | 26,367 bytes |
| its changes after 20, 6,000 and 32,768 writes | 52, 2,155 and 2,198 bytes |
| coding those, once at a depot | 22 to 27 µs |
| decoding and hashing, at a train | 110 to 330 µs |

By arithmetic that adds 0.7% to a catch-up under TLS, and up to 4% to the live stream at the full rate. A train takes one more fsync for each batch. No benchmark of a catch-up or a storm was run with it.
The signed map that precedes each batch says nearly the same as its base map, so sending and saving only one of them would win most of that back.

A replica that would take a train's snapshot also takes its blocks in any order, since a snapshot proves no more.

## Tests

In `RelayedOrderTest` a thief uses the real blocks, certificates and base maps on a train's disk, and its control shows that the same thief is believed with all the blocks. Changed parents and a changed order of rows have no case of their own.
With the check of streams taken out, nine runs of nine failed. With seals on blind blocks, three of three did. Random fleets are too small to need base maps, so 240 seeds were also run with one head in place of 16, and all passed.
