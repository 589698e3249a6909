# What a train must prove

## The problem

Until 0.3.0 a certificate proved only a name, and any member could send any write. The scripts for S1, S15 and S19 showed, on real processes, a stolen
train erasing other trains' unsent writes, giving one clock two writers, and inventing 468,000 writers. Each earlier fix guessed after the fact who had lied.

The plan was: certificates state a role; depots sign the blocks that they send to trains, and trains log them as received; writers sign their parcels; a clock's
id is a hash of its writer, parents and a nonce; and a feature level turns the refusals on. Three parts of that did not survive.

## Signing maps, not blocks

Delta streams stayed when parcels came, because a live upload with explicit needs is 3 KB of map for a 132-byte write. A log repacks its blocks, a sender
trims them for each peer, and a receiver cuts out what it holds. No signature over a block's bytes survives that. None of the first four options was built, so their figures are estimates.

| option | cost | why it lost |
|---|---|---|
| Keep each signed message in a second file on the train. | Twice the log's disk and writes, also during catch-up. | Catch-up is the main job. |
| Never repack or trim a signed block. | A new log format. | A follower's own writes come back inside its parent's blocks, so the chain breaks at every hop. |
| Sign a hash of the decoded writes of each message. | The depot decodes all that it sends. | It sends stored blocks unopened today. With a hash for each clock, 16 bytes would cover 2.5 writes of 9 bytes. |
| Take no settled write from a train. | Nothing. | Trains would stop carrying writes to a depot that is cut off, and a visiting train's own writes would stay parked there. Followers could not follow. |
| **Sign the depot's map.** | One signature for each broadcast batch, shared by all trains, and one more sync on the train. | Chosen. |

A signed map proves that tags exist, and not what they name. That ends the attacks that lose writes, which all used tags that their writer had yet to send. What is left is that a thief can
put other contents under real tags, at a replica that lacks them. So a map counts only when the receiver's usual sources have not brought those writes within three seconds. That leaves a depot that is cut off, and a
train that follows the thief. The real writes are then still on the depots that had them. Only copies are different: they travel in parcels whose signature does cover the contents.

Details that each cost a wrong guess:

- **Heads are not enough.** A head stands for its ancestors only by the lineage, and the receiver would have that only from the train that it is checking. A train that is cut in the middle of a backlog does not even know it. So a signed map is flat, and the depot also signs the clocks that have closed.
- **The outbox reaches further back than the log.** In seed 7266 a train carried parcels of clocks that had left every log, so no map named them, and both depots lost their disks. Those clocks are now signed and kept too.
- **The map must come first, every time.** With a map each second, a train leaves with an unsigned tail, and its own later writes depend on that tail.
- **Holding back a whole message deadlocks.** A neighbour's signed parcel may need a write that is earlier in the same block. The writes before the first unsigned one are therefore logged at once.
- **A neighbour's word for its own writes will not do.** The carrier could not prove them later, and a thief could block it for good with one write.
- **A new disk must assume the highest level.** Seed 5143 had a new fleet whose founder was disturbed for 30 s. Neighbours exchanged unsigned writes meanwhile, the writer lost its disk, and the carrier was stuck. A replica whose certificate states a role now demands signatures until a depot says that the fleet is mixed.
- **A reissue gives no role unasked.** At first it gave one to any name that begins with `depot`. Replacing a fleet's only depot would then have made it demand signatures that its predecessor never made.

## Clock ids

A hash of the writer, parents and nonce needs the nonce in every block header, lineage file and snapshot, which release 0.3.0 could not relay. It also fails at its job: an id has 64 bits, so a thief finds two definitions of its
own clock with one id in about 2^32 hashes. So the exchange that copes with a clock that is defined twice stays.

What the id must prevent is a thief opening, under its own name, an id that an honest writer is using. The thief can choose neither its name nor that id, so a short check is enough: 24 of the 64 bits are a CRC of the other 40 and the name.
No format changes. One honest clock in 16 million also fits the thief's name. Two clocks of one writer collide with a chance of n in 10^12 at each start, for n earlier clocks. An old, wholly random id is taken as a train's own unless it fits another known name.

The limit of 64 concurrent clocks counts only what a train has given this replica directly. Counting relayed clocks too would let a thief that has used up its 64 give one more to an honest neighbour, and so park all that neighbour's later writes.

## The feature level

It is one number in the outbox. The first level changes no format, so peers of 0.3.0 are still served at it, though only their own writes are taken under TLS. 
The plan made the level wait until no unsigned write was unsettled. In a busy yard that is never, so the first build left it out, and had each train sign for its own writes as it learnt of the level. The rig showed that to be wrong:
a train came out of a tunnel just after the level rose, with a few unsigned writes of a neighbour that was still inside, and its own later writes stayed parked until that neighbour came out too. So trains with neighbours now go first.
Each demands signatures once its roster shows that all members are upgraded, and supports the level once all that it held at that moment is settled. The price is that the level waits for each such train to link once more.

## Not done

A replica that is behind does not check what a train's write removes. [S16](bugs/S16-thiefs-delete-kills-later-writes.md#proving-what-a-write-removes) says why.

## Where an operator is needed

Writes that nobody can sign for wait until `accept-loss` is run on the receiver, which logs that after 15 s. That takes a train with the only copies, and one of these:

- it has lost its signed maps, as by a restore from a backup, and has met no depot that holds those writes since;
- it runs 0.3.0, and every depot has both lost its disk and been given a role;
- it was retired while the level rose, took them unsigned from a neighbour, and that neighbour is gone.
