# What a live write costs

**Problem.** In the storm of 2,400 replicas, the 1,640 trains that never left used 60% of the CPU: a live write cost them four times what a write of a backlog does.

**The benchmark hid the causes.** `bench steady` had one train, which wrote nothing. So we first gave it `--trains 39`, where the other 38 are stand-ins that upload
their own writes and take the depot's stream, and `--own-rate 12`, for the real train's clients. The depot's cost went from 0.38 of a core to 0.94, and the train's from 0.22 to 0.33.
Those figures, and the shares below, are from single profiled runs on a busy shared machine.

| where it went | share | why |
|---|---|---|
| depot: comparing each beat with each train's map | 33% | 1,500 writers in a beat, 39 trains, several passes, and every look-up took the lineage's lock |
| depot: sockets, loop and fsyncs | 36% | Each of 200 tiny uploads a second had its own commit, and woke nine threads in turn. |
| train: cutting its own writes out of a beat | 14% | The depot leaves them in, to spare itself the work. To drop two writes, the train packed 6,000 again, and then decoded them a second time. |
| train: repacking its log | 12% | for the sake of readers that a train almost never has |
| train: decoding, folding and flushing, which is the real work | 18% | |

So the guess that we began with, a cost for each block and each writer, was right for the depot. For the train it was wrong: it paid for encoding every write twice more.

## Keeping a train's own writes out of the bulk

| option | verdict |
|---|---|
| The depot cuts each beat for each train | What it did for up to eight trains. At about 1 µs a write, 39 would take over a core. |
| A block that carries a mask of the rows to skip | Makes any cut cheap, but it is a new format in the log, so a train could not go back to 9e0b540. Not built. |
| Each train's uploads sent as the blocks they came in | No cut at all, but a block of a few writes takes several times the bytes, which a depot with hundreds of trains could not afford. Not built alone. |
| Uploads moved to the front of the beat: a block for each busy train, and one small block for all the quiet ones | Kept (`f3687d5`). The bulk suits every train as it is. No format or message changes, so old trains gain too. A live write takes 13.5 bytes in place of 13.4. |

The danger is that reordering shows an effect before its cause. A train that has just come from another depot brings that depot's writes, and its own next write may depend on them.
`PeerFrontier` tracks the position in the log beyond which a train holds nothing but its own uploads, and only then are those moved. With that test taken out, the simulator catches the
anomaly in 7 of the 10 seeds of the case that we wrote for it.

The same fact ends the comparing. If a train holds nothing in a beat but one clock's writes, then choosing its blocks takes one binary search in each, on the loop, with no read and no other thread.

## Smaller changes

- **A train keeps the beats as they came** (`06910a8`), and repacks only blocks of under 1,000 writes. Its log takes 13.5 bytes a write in place of 9.4.
- **Live blocks share commits and batches** (`4844b75`). A commit of remote blocks waits until 25 ms after the last, which one stream alone never meets. After a large batch the applier rests for up to 150 ms.
  Tiny blocks are verified on the loop. The lag from a depot to its train did not change.
- **Between depots, blocks of 200 writes or more go as they are.** Each link of the tree used to pack them again. This was not measured alone.

## Results

`68ff389` against 9e0b540, alternately, on otherwise idle virtual machines of 8 cores. Every run is given. The later build also scrubs its disk and keeps a train's heap small, and both are counted.

| | 9e0b540 | now | ratio of medians | target |
|---|---|---|---|---|
| a depot with 39 trains, cores | 0.511 / 0.481 / 0.481 / 0.443 | 0.227 / 0.262 / 0.248 / 0.240 | 0.51 | 0.5 |
| its train, which writes 12 times a second | 0.188 / 0.172 / 0.173 / 0.171 | 0.135 / 0.152 / 0.149 / 0.136 | **0.83** | 0.5 |
| a depot with one train | 0.233 / 0.226 / 0.250 | 0.245 / 0.242 / 0.245 | 1.05 | |
| that train, which writes nothing | 0.153 / 0.138 / 0.158 | 0.143 / 0.139 / 0.144 | 0.93 | |
| 18 million writes on 4 cores, seconds | 4.98 / 5.23 / 5.67 / 6.04 | 5.74 / 5.51 / 5.62 / 5.43 | **1.02** | 0.67 |

**The train missed by far.** What we removed was a quarter of its cost, and the scrub put 7% back. Most of the rest does not grow with the fleet's writes. In a later profile the JIT compiler took 15%, and the 25 requests a second
of the benchmark's own clients roughly 40%, at several hundred microseconds each: every step wakes a thread whose caches are cold. Decoding, folding and flushing took 20%.
The rig shows the same from outside. There a cut-off train uses 0.047 of a core and a connected one 0.082, so a replicated write now costs 1.6 µs. With 2,400 replicas of 9e0b540 it cost about 4.1.
That is the part which a storm multiplies. [The fleet's figures](fleet-runs.md) have the rest.

**A backlog is no faster.** Its profile is flat: decoding 12%, building and sorting rows 20%, flushing 18%, the compiler about 20%, and the train's own clients 20%. To be 1.5 times as fast, the store's half would have to shrink by two thirds.
We reckoned 2 to 4% each for writing rows straight to their sorted places, sorting by only the bits that vary, and flushing without compression, and built none of them.
We did try to spare the compiler by making it wait for hotter code:

| optimising compiler's thresholds | seconds for 18 million |
|---|---|
| as they come | 5.06 / 6.01 / 5.40 |
| 12 times as high | 6.58 / 6.20 / 5.36 / 4.90 |
| 100 times as high | 6.69 / 7.66 / 6.78 |

Running unoptimised for longer costs more than compiling. Lower thresholds were not tried. The next real step is probably a smaller row in memory: a third of its 100 bytes are the names of its collection and fields.

## What went wrong on the way

- A change of timing turned one of the simulator's standing seeds red. A depot had a backlog on a link that carried 41 writes a second while 26 were being made, and each message held one tiny block, mostly header.
  A stream now reads four times as much when its link is full and its blocks are tiny (`e4c90a6`). That change shifts the seed's timing too, so its passing proves little, and a test of its own shows the joining.
  Our first attempt did this on every link, and made other tests' backlogs too coarse to cut at many points.
- Gathering commits leaves more blocks unlogged when a link ends. Those are kept so that a transfer can resume, and were named in every handshake for ten minutes. They are now forgotten once a link has caught up without them.
