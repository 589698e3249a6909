# Packing once for all trains

## The problem

A depot of 7f750409 spent 27 CPU-seconds on each Gbit that it sent to returning trains, where TLS and copying need 0.16. Profiles of `bench storm` showed that it decoded and encoded the same writes again for each train, and scanned its store for each. In a fleet of 2,400, repacking for single peers was 55% to 87% of two depots' bulk lanes. All of this work grew when the fleet was in trouble.

**The roofline.** At 30,000 writes a second a train is sent 2.8 Mbit/s, so sending to 39 trains needs 0.02 core. Decoding and encoding a write takes about 1.5 µs, by the table below. One join for all trains therefore costs 0.045 core, and one for each train costs 1.8.

## Returning trains

These figures are of prototypes, from `bench storm --scale 0.4 --trains 20 --depot-mbit 512`, one run each on a busy machine. The finished code differs as described, and was not timed again. Its tests count blocks, scans and samples.

| change | what it saves | CPU-seconds before | after |
|---|---|---|---|
| Send stored blocks whole | the bulk lane | 71 to 83 | 44 |
| Share scans | scanning | 106 to 135 | 51 |
| Reuse estimates | the bulk lane | 71 to 83 | 55 |
| all three | all shipping | 241 | 92 |

- **Whole blocks.** A backlog that shares a link starts with messages of 64 KB, and each was cut from a block of 550 KB by decoding all of it. A depot now cuts only blocks of over twice a usual read. A slow train may so have a second or two of bytes on its way. Cutting frames into bytes would keep the small steps, and is not built.
- **Shared scans.** A scan's base held its first taker's own uploads, which no other returning train has. The prototype dropped that writer from the base. That sends everything the train ever wrote, and makes the snapshot whole once any of its tombstones has been reclaimed. `SharedBase` takes the writer back only to where the train's gap begins, and only if that adds at most a tenth.
- **Reused estimates.** The prototype matched gaps by their number of writes, and also kept the answer to whether the disk had room. `RecentEstimates` compares the maps themselves, and keeps only the sample's result.

## Live trains

The broadcast skipped any stretch of over 100,000 writes, so each train's stream joined it by itself. In a storm the uploads make that about one second of the log, and a batch may wait that long to settle.

`bench steady --trains 39 --bursts 5 --held 600000 --seconds 30 --assets 1000000` feeds a depot five seconds of writes at a time. Everything shared four cores of a busy machine, and the data was checked in every run.

| build | the depot's cores | repacks for each write | bytes a write on a train's link |
|---|---|---|---|
| neither change | 1.91, 2.14 | 27.8, 33.4 | 11.6, 11.4 |
| a broadcast without gaps | 0.63 | 0.009 | 11.4 |
| no joining of blocks of 200 writes or more for single trains | 0.71 | 0.023 | 17.6 |
| **both** | 0.65, 0.66, 0.61 | 0.005, 0.001, 0.004 | 11.6, 11.4, 11.5 |

The second change costs half as many bytes again, so it is only what happens where no batch exists. Batches are also kept until the log has repacked their stretch. This benchmark does not reach that case, and only `SharedBlocksTest` shows it.

## What is left

A run of 2,400 replicas at 9581d76c was spoiled by full disks, but its counters and profiles stand. Depots repacked 0.9% of the writes that they sent. At 1.5 µs each that is still 60% of a storm depot's bulk lane. We did not find out which of these it is:

- A train that changes depot holds a part of every block for as long as the two logs' orders differ.
- A depot that lags behind the repacking of its peer's log must have its own writes cut from every large block.
- A train's upload is over a hundredth of the block into which the log repacks it.

**The trains pay for the echo.** A depot with many trains leaves a train's own few writes in a block, and the train must then repack that block before it logs it. The log's repacking mixes those writes into every block since the train came back, so the longer a catch-up takes, the more of it is repacked. In that run this was 76% of a returning train's commit lane, and about a tenth of its samples. The trains' hosts were the bottleneck, so this comes next. By reading, it is as old as the echo, except that a block which went in parts used to lose those writes at the depot.

Two designs would end it, and [the second has since been built](depots-share-of-the-storm.md). The log's repacking could move a depot's own trains' uploads into blocks of their own, as the broadcast does, if it knew which depend on nothing else in the segment. Or a train could log a block whole, with a note of the ticks to skip, which changes the log's format.

**Signing for each train stays.** A receipt that calls a late train's writes settled needs a small signed map, about once a second. That was a fifth of the loop with 1,000 late trains, which makes under 1% of a core for 39. Sending the shared map of 2,400 heads in its place would need a delta against each train's last map, which we expect to cost more than the signature.

## Parked parcels

Every depot offered all its parked parcels to every depot that it streamed with. In `ParkedSpreadTest` all five depots of a partition parked a parcel, and now two do. A depot also keeps back what it is about to admit. The first version ended that wait whenever a pass found nothing, although a parcel had arrived during the pass.

## Uploads

Live writes now pass queued uploads on their way into a depot's log. In `UploadStormTest`, 62 of 640 uploaded writes go before a live one, where 471 did. This was not timed on real processes. It cannot by itself hold live trains' lag to 2 s, because they get the log in order, and must apply those uploads too.

The rig's time until a train's own writes are safe comes from its status samples. `storm.rig` takes one every 5 s, so it cannot show a time of 3 s.

## Changing depots

- **A frozen depot.** At first every train left after 3 s of silence. `StarvationTest` rightly failed, since a depot that stalls for 8 s would push all its trains onto the next. Now only trains with a backlog leave.
- **Moving back.** A train asks its better depots at random moments, 30 to 90 s apart, and needs two good answers from one run. So 39 trains return over about two minutes, and none in a depot's first 30 s. Each move takes its train out of `current` for under a second in simulation.
- **700 callers at once.** With stand-in trains that never redial, 115 were dropped in one run and 46 in another. All 46 had been greeted, and went 11 to 12 s after dialling. That fits `HandshakeQueue`, which drops a caller that has waited 7 s, so that it dials again. We did not read the reason from the depot, and changed nothing.
