# A depot's share of the storm

## The problem

[The storm of 2,400](storm-after-the-collapse.md) was bound by the trains' cores, and a depot used only 1.0 core in it. But its profiles showed work that the depot's way of sending caused, and it missed the targets for a live write's bytes (13.3, against 11) and for the delay in a quiet fleet (140 ms, against 20).

All figures here are from four cores of a machine whose load was three to four times its cores. CPU times and bytes can be compared. Wall times are only rough. Those of `bench crowd` come from [a throwaway benchmark](attempts/crowd-bench.patch) with two real depots and 39 stand-in trains, which checks no data.

## A train logs its own writes' blocks as they came

A depot leaves a train's few own writes in the blocks that it shares among its trains. The train decoded each such block, packed it again without them, and decoded it once more for its store. That was 4.5 of a return's 53 CPU-seconds.

| option | cost | verdict |
|---|---|---|
| The depot's repacking moves uploads into blocks of their own. | It changes the order of the log, on which streams' positions and feeds' cursors rely. | Rejected unbuilt. |
| A returning train is sent the broadcast's batches, in which its writes are apart. | A third more bytes for that stretch, and 100 MB of batches kept. | Rejected by calculation. |
| **The train wraps the block in a header of the missing writes.** | A new version of block, and 0.35 bytes a write on the train's disk. | Built. |

For blocks of 60,000 of the workload's writes with one writer's left out, in a warm JVM, over four alternating rounds:

| | ns a write, to cut a verified block and decode the result |
|---|---|
| `Blocks.without` | 1,197 to 1,282 |
| `Blocks.trim` | 61 to 68 |

So we expect those 4.5 CPU-seconds to become 0.3. That has not been timed by itself in a fleet.

The outer header is exact, so no reader of the log had to change. A trimmed block never leaves the train, since its hidden rows would let a peer send far more than it names. Depots and trains with neighbours pass their logs on, so they still pack such a block once.
Our first test of passing one on proved nothing: its block was so small that it was joined to the next anyway.

## Rests follow the bytes just sent

The broadcast rested for 200 ms and the committer for 25, however little they had sent. Each rest is now in proportion to the bytes, and is whole from a kilobyte. By calculation it is as before from about 200 writes a second.

| `bench crowd --live 0 --rate 0 --real-pair`, 13 writes a second | median, ms | p99, ms | bytes a second on the far train's link |
|---|---|---|---|
| fixed rests | 172, 163 | 300, 357 | 1,400 |
| rests by bytes | 55, 54 | 101, 92 | 3,200 |

At 30,000 writes a second the bytes (12.8 a write) and the median lag (152 to 159 ms) did not change. The target of 20 ms is missed. A stream's rest of 40 ms stays, because by calculation the fleet's trains would otherwise send 40% more messages. Three commits and up to 5 ms at each of four loops are the rest.

## Live headers are coded as changes

Each live block named some 1,900 writers by their random ids. Scoped trains' slices already had a coder for that, with a state for each link, which by estimate would cost a depot 0.025 core for 39 trains. So the broadcast has one coder for all, and a train that joins is sent its state.

| `bench crowd`, 30,000 writes a second | bytes a write in blocks | with signed and other maps |
|---|---|---|
| whole headers | 12.7, 12.8, 12.8 | 13.0 |
| headers as changes | 10.4 | 10.7 |

A train that is more than eight batches late gets whole blocks, as before. Three runs seemed to show that the change caused seconds of lag. The benchmark's stand-in for the rest of the fleet stalls for its first 20 s with either build, which we have not explained, and the warm-up of 25 s was too short.

## Pacing large uploads: not finished

Live trains get the log in order, so they lag by as long as the uploads ahead take to reach them. [The prototype](attempts/paced-uploads.patch) logs a large upload only while the median live train is within 300,000 writes of the log's end, and at least two messages a second.

| 39 uploads of 200,000 writes | live lag: median, p99 | all uploads on one depot | on two |
|---|---|---|---|
| as today | 4.0 s, 4.7 s | 6.5 s | 12.5 s |
| paced | 0.43 s, 2.8 s | 12.2 s | 14.2 s |
| paced, again | 0.42 s, 1.8 s | 11.8 s | 13.7 s |

That looks like a good trade, but the stand-ins send whole blocks. Its test shows that a real train cuts its upload to fit its credit, so its messages pass under the threshold. The rule must go by the writes that the stream still lacks, its floor must be in writes a second, and it must spare a snapshot's tail. It then needs a run with nine real trains or more.
It cannot help the storm of 2,400, whose uploads are small and whose lag comes from the trains' cores.

## What else was measured

**A calm depot** with 39 full trains and one peer depot takes 0.37 to 0.41 core, against a target of 0.25. No part is large: the loop 0.08, sockets 0.06, the live lane 0.055, repacking the log 0.045, the compilers 0.045, commits 0.04, the store 0.035 and scrubbing 0.02. Each write is packed twice, for the broadcast and for the log, which makes 0.07.

**Repacking for single trains** was 19% of two depots' bulk lanes in `bench storm --scale 0.2 --trains 12`. Scrubbing was 57%, and estimates of compacted transfers 23%. In the fleet, 0.9% of the writes sent were repacked, which by calculation is 0.06 core during the storm. A depot could send such blocks whole for the train to trim, but a delta would then carry more than the hundredth of held writes that the simulator's audit allows. We left it.

**Compacting from the first byte** is not built. In `bench catch-up --mbit 5 --writes 4500000 --assets 2000000`, the compacted transfer began 9.3 s after the link, of 36 s in all. That is the most it could save. The train needs the link's rate first, and the depot a sample of its store.

**`bench storm` finishes, with its data verified.** It did so before these changes with `--scale 0.2 --trains 12`, and after them with `--scale 0.1 --trains 12 --outage 3m --within 20s`. Both had 19 replicas on four full cores, so their times mean nothing.

## What a fleet of 2,400 showed afterwards

These are from a run with scoped trains at 2f26a27a, which has the three changes above. None of them is acted on yet.

**Six calm depots' flight recordings** have about 10,200 samples in Java code.

| share of samples | work | what might remove it |
|---|---|---|
| 14% | Filtering and packing live slices. | |
| 9% | Repacking the log. | |
| 9% | `BlockPacker` for streams to other depots. Two thirds of that is joining small blocks again for each stream. | Join once for all child depots, or send the blocks as they are. |
| 4% | `Confirmations.ownPartOf`, half of it on the loop. It asks the lineage about every writer in every block sent. | Look up the replica's few own clocks in the block. |
| 3% | The broadcast's join. | |
| 1% | `Session.feature`, which looks up the state's exchange at every pump. | Keep that one in a field. |

**Streams between depots restarted often at two depots of 60.** The median depot heard about 60 verdicts from depots in the whole run, and those two 719 and 1,496. The worse one was `catching-up` again and again, and heard from 55 depots. By reading, the others graft their links to a depot that is behind, each stream needs its one catch-up permit, and every release of the permit makes all the waiting streams ask again. That is work which grows with the square of the grafts. We have not reproduced it. `simulate load` with one slow depot is the place to start.
