# Signatures over contents, and deletes of unused ticks

## The problems

[The first signatures](signatures.md) covered maps. Two scripts showed on real processes what that left to a thief.

- It fetched a signed map from one depot, and gave a depot that was cut off "nothing wrong" under the tag of "broken rail". The depots differed for good (S1).
- It deleted a record, and said that this replaced another train's clock up to tick 2^43. What that train then saved there in a tunnel was lost (S16).

## Contents

Only the last option was built. The others were judged by reading.

| option | why it lost |
|---|---|
| What a train brings stays provisional, and is checked and repaired later. | Readers see the false value meanwhile. A cut-off depot passes it to its trains, so each of them must track it too. A check needs a depot to decode the writes for every follower, and is impossible once they have left its log. If the depot that had the real writes is dead, nothing can be checked. The repair of forks keeps both sides, so it would spread the forgery. |
| A depot signs a running sum of hashes of the decoded writes with each map. | Every train would hash 18 million writes in a catch-up, and could check only at a moment when it holds exactly that map. |
| A depot signs a hash chain of the blocks that it sends. | Each train's stream lacks that train's own writes, so each would need its own chain. |
| A train keeps the signed messages in a second file. | It doubles the disk traffic of a catch-up, and needs its own retention and recovery. |
| No replica takes a settled write from a train. | It ends followers, and does not protect a dead depot's last writes. |
| **Each block carries its own signature, a *seal*.** | Chosen. |

The first design had rejected signed blocks because logs repack them, and senders and receivers cut them. Two ideas remove that objection.

1. **The seal is part of the block's bytes.** So the log, the outbox, parcels, backups and the resuming of cut messages all carry it with no change.
2. **A block that is cut from a sealed one carries that original.** The receiver verifies the original, and compares the writes. `Blocks.repack` does this by itself, so no caller can lose a proof.
   A cut block takes about twice its bytes. That happens at the edge of a stream, and in the small block in which a depot echoes its trains' uploads.

Depots log blocks without seals, since they trust each other, and so go on repacking. A depot seals a broadcast batch once, and remembers the seals of the last 32,768 blocks.

| measured, in CPU time on one busy machine, for a block of 32,768 writes in 299 KB | |
|---|---|
| SHA-256 and signing, once at the depot | 187 µs and 161 µs |
| putting the remembered seal in front, for each train | 26 µs, which is 15 ms for ten minutes at the full rate |
| SHA-256 and verifying, only where the block comes from a train | 187 µs and 515 µs |
| decoding, for comparison | 4,150 µs |
| a seal, and a certificate | 86 and 506 bytes |

That copy is work for each train, though little. Sending the seal as another part of the frame would remove it. `bench catch-up --writes 3000000` took 9.15 bytes a write with no duplicate. Its time says nothing, since the machine's load was over 30.
A run's signed head is the same thing as a seal, with a start map added.

Details, most of which were found by thinking as the thief:

- **A seal names its certificate.** With the certificate inside, a batch of 20 small uploads would have carried 10 KB of them. Each crosses a link once, and is kept in the outbox. Its key is a hash of the serial number and the issuer, because a thief can encode one certificate in many ways.
- **In a parcel, a write that is held needs its proof too.** A stream's held writes are cut out, but a parcel is parked whole, and a depot then passes it on as its own word. The first signatures had this hole.
- **A depot seals only what it has logged.** Otherwise a thief could have a parked delete sealed, and so exempt it from the next section's rule.
- **The bounds on seals count a block as if it had been cut.** Otherwise a thief could give a neighbour a block that the neighbour's depot refuses once it is cut, and so stop that neighbour's uploads.
- **A blind parcel is still signed whole,** because its needs say what it removes.
- **The lineage does not prove whose a clock is,** since any peer can add to it.

## Snapshots

A snapshot has merged records, so no seal covers it. The first plan was to delete signed maps, and take a train's snapshot only from a train that the operator had named in a flag. That would have made an honest fleet wait for an operator, which the fourth promise does not allow.
The second plan took it whenever the depot's own disk was lost. But a thief can tell a depot that its disk is old.

So signed maps stay, for one job: they prove that the depots have lost a write, and they bound what the snapshot may claim. A map now counts after 20 s and not 3, because a depot takes 10 s to notice that it has been cut off, and thinks until then that every depot is in reach.
Wherever a replica would take a train's snapshot, it also takes that train's unsealed blocks. The first landing lacked this, and a fleet that lost every depot soon after its upgrade stayed `restoring`.
A random run then showed an older fault: the lost write had to be of a clock that was still a head of the train's map, so a train that had restarted could not return its own earlier writes. Any signed write that the depot lacked then counted.

That was too much, as [an independent check](checks/proofs.md#preventable) showed. A depot signed its whole log, so if it was cut off, destroyed and retired, a thief held a map of writes that no other depot had, and a sound depot took its snapshot.
A signed map now has two parts: the depot's writes, which still bound what a snapshot may claim, and those of them that were settled. Only a lost settled write calls for a train's snapshot, since trains have sealed parcels of the others.
The signed bytes are `0xff`, the map, and the settled part as changes from that map. On a link and in `outbox/signed-maps`, the map's changes and the settled part are deflated together, and the certificate and the signature follow.

`sync` grew by about 300 lines, where deleting the signed maps would have shrunk it.

## Deletes of unused ticks

The rule is that a train's write waits until the receiver holds the *other* writers' values that it removes. It waits, and is never thrown away.

| honest write that names tags which the receiver lacks | what happens |
|---|---|
| A copy after a fork, a salvage or `accept-loss` names its original. | The tags are of the writer's own name, which is allowed. A thief can harm only itself so. |
| A depot's write, or one that a depot has sealed. | It is not checked. |
| A blind write lists the tags that it resolves. | Those entries remove nothing, and are not counted. |
| A value of a clock that closed long ago, or whose tombstones are reclaimed. | The lineage never forgets a clock, so the map still covers it. |
| Anything in a fleet that is being upgraded, or has no TLS. | It is not checked, since a thief can pose as a depot there. |
| A train replaced another writer's value, which then was lost everywhere, and ran `accept-loss`. | A depot parks and confirms the write at once, and admits it after its own `accept-loss`. If nobody else had told of the lost value, it also needs `accept-loss --trust` for that train. It cannot tell that train's operator from a thief. |

The rule as it was designed, "refuse what is outside the needs", would not have been enough. A thief can put the unused ticks among a parcel's needs. The parcel then waits for the train to return, and removes its writes long after the revocation.
Refusing to park such a parcel would stop a restoring depot from taking custody of nearly every honest parcel. So a replica notes the writer's certificate on a parcel that removes writes of which nobody else has told, and does not admit it once that certificate is revoked.
Nor does it once `accept-loss` has given up the parcel's needs, since those writes may be yet to be made. At first that command admitted it, and so let a thief's delete through.
An honest train meets this if it is revoked while its last writes are parked, which the runbook's hand-over prevents, or if it replaced values that were then lost everywhere. The replica logs `stay parked, because they remove values that were unknown`, with the command that admits them.

## The operator's word names a train

`accept-loss` used to waive the signatures of every train that was waiting. In about one random run in 350, an operator ended a roll call while a thief was linked, and so let its forgery in. The waiver is now `accept-loss --trust NAME`, which does nothing else.

## What could not be deleted

- `TombstoneWatch` is the only guard against a delete of unused ticks in a fleet that is being upgraded or has no TLS, and after `accept-loss` has admitted one.
- `DefinitionExchange` copes with a thief that gives its own clock two sets of parents. A seal cannot prevent that, and the repair of forks does not cover it.

## Tests

`StolenTrainTest` tries each forgery at a depot, a cut-off depot, a fleet's only depot and a neighbour, and random runs draw from the same list. `StolenKeyTest` has the two first attacks with real certificates. Four planted bugs each fail `StolenTrainTest`.
Eighteen scripted classes about damage, forks, neighbours and parcels were run once with certificates switched on. Four cases failed: three take a depot back to 0.3.0 after the level has risen, and one is about fleets without TLS.
`chaos-yard.rig` held every promise under TLS, at 1,000 writes a second, and no replica logged an unsigned write.
