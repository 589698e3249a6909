# Links that lose packets, and come and go

Every earlier figure came from a link that lost nothing and stayed up. Trials on worse links showed two separate faults.

## Loss: ask for BBR

**Problem.** With CUBIC, Linux's default, a 50 Mbit/s link that lost 1% of its packets carried about 2 Mbit/s. The fleet's live writes need 3.

**Options.** BBR on each socket; several connections for one link; QUIC. CUBIC's rate grows only in proportion to the number of connections, so it would take
about twenty at 1% loss and over a hundred at 10%, and frames would have to be put back in order. QUIC would bring congestion control that needs no permission, but
also a second transport beside the one that 9e0b540 speaks, and UDP through the railway's proxies. BBR is one socket option. It met the target at every rate of
loss, so the other two were not built. Its price is a step at installation, because a stock kernel grants it only to root.

**Measured** between two virtual machines of 3 cores, with 1,500-byte packets, 50 Mbit/s, a 60 ms round trip and TLS. The hosts defaulted to CUBIC and allowed only
`reno cubic`, and the replicas ran as an unprivileged user. Each run moved 100 MB of incompressible records, timed from the link coming up until the last write was
logged, and then compared digests. The slow runs were stopped after 20 s. Mbit/s, with every run shown:

| | loss | to the train | to the depot |
|---|---|---|---|
| 9e0b540 | 1% | 3.4 | |
| 9e0b540 | 10% | 0.4 | |
| before `deploy/allow-bbr`, with the warning showing | 1% | 2.0 | 2.4 |
| after it | 1% | 46.7, 45.7 | 45.5, 46.4 |
| after it | 3% | 44.4 | 45.4 |
| after it | 10% | 36.1 | 41.2 |

The target was 35 at 1%. In one more run the script was run 8 s into a transfer. The open link switched over at the next review, and finished in 27 s.

**A thin link at the full rate.** 5 Mbit/s, 150 ms and 1% loss, with a depot of 4 cores taking 30,000 writes a second from 2,400 writers (`bench remote-train`, last in `accebff`), and a train
of 2 cores. The live stream took 3.1 Mbit/s, and the train was `current` at every poll, ten a second, over 310 s outside the tunnels. It made up two tunnels of 120 s in
119 and 118 s, at 4.7 Mbit/s, and the digests matched. Its state flickered for 2 to 6 s more, while its lag fell through the 4.5 s that `current` allows.
This was write by write, before compacted transfers existed. With them, and through a proxy that loses nothing, the same gap on the same link switched to compacted and took 61 and 65 s.

**Flow control was stop-and-wait.** A slow link's window shrinks to 256 KB, and a message is a megabyte or more, so the link stood idle while each was confirmed. A 10 Mbit/s
link with a 150 ms round trip carried about 8. On the thin link only the margin above the live stream makes up a tunnel, so each tenth of the link matters several times over. The
oldest unconfirmed message no longer counts against the window.

## Cuts: resume at the byte

**Problem.** On a 4 Mbit/s link that was up for 3 s and reset for 3 s, a train sent 13.3 MB of a 6.1 MB backlog and delivered nothing. Its first message took longer than
the link lasted, and began again each time.

| option | why not |
|---|---|
| Smaller blocks on slow links | The sender would decode and encode for each train, small blocks compress worse, and one body of 1 MiB cannot be split. |
| A session that outlives its connection, resumed at a byte offset | It would save the handshake too. But both ends must hold the stream's state while the link is down, a link would be "up" after a reset, and it does nothing once an outage passes the session's time-out. |
| Offsets in each stream's own messages | Deltas, tails and snapshots would each need them, and a position in the log does not name fixed bytes: blocks are joined and repacked. |
| **Name the prefix by its hash, beneath the streams** | Chosen. Nothing is added to a link that is not cut, the sender remembers nothing, and changed bytes cannot be spliced wrongly. |

Only the last was built. `bench flapping` sends the same transfer over a flapping and a steady link, and divides the steady link's bytes by the other's. Both
directions count, with TLS and with the handshakes' maps of 2,400 writers. On one busy, shared machine, with a 40 ms round trip and fresh seeds:

| transfer | needed, MB | share of the bytes that were progress, each run |
|---|---|---|
| upload of 600,000 railway writes | 3.7 | 0.87, 0.83, 0.89 |
| delta of a million | 9.2 | 0.94, 0.94, 0.94 |
| snapshot of the same | 5.7 | 0.92, 0.92, 0.93 |
| compacted transfer of 6 million, on 300,000 assets | 6.2 | **0.69, 0.63** |
| compacted transfer of 18 million, on a million assets | 19.6 | 0.84 |
| upload of twelve 1 MiB bodies | 9.5 | 0.94, 0.95, 0.94 |
| delta of the same | 9.5 | 0.95, 0.95, 0.94 |
| snapshot of the same | 9.6 | 0.94, 0.94, 0.93 |
| compacted transfer of the same, each written six times | 9.5 | 0.77, 0.74 |

The target was 0.70. The compacted rows are counted strictly: the 3 MB or so of delta that cross before the switch are all taken as waste, although the writes among them
that were logged are kept. That cost is the same whatever the transfer's size, and a steady link pays it too. Against all of the steady link's bytes, one run of each gave 1.05 and 1.14.
The rest of the loss is mostly handshakes, at about 60 KB each.

The case that showed the fault, 40,000 writes of 5.8 MB, now takes 26 to 32 s and 5.8 to 6.3 MB, in batches of 2, 200 or 10,000.

**A wrong guess.** The first version kept only the frame that was under way, and its worst runs were 0.66 and 0.81. A message that has arrived whole is dropped if the link ends
before it is logged, and on a busy machine that gap is long enough to lose 2 MB now and then. It is now kept in the same way. The logs of those two runs were not kept, so that cause
is inferred, and then shown in the simulator. One message is also lost when the sender packs it differently the second time, as after a repacking.

**Compacted transfers never began** on this link at first: 59 MB crossed write by write. The rate was known only after 1.5 s, and the source's estimate then queued behind
4 s of writes. The policy now remembers the rate across connections, and asks before it accepts the next delta.

## The link's own rate

Only the link's rate may switch a catch-up to compacted, so it must not fall when either end is busy. The kernel's estimate (`TCP_INFO`) sees only as far as the nearest proxy.
So the receiver times its waits inside frames. Mbit/s, through the rig's proxy on a shared machine:

| link | train | highest recent sample | upper quartile |
|---|---|---|---|
| 300 | 4 cores | 594 | 302 to 320 |
| 300 | 1 core, taking in 17 to 140 | 341 to 381 | 284 to 408 |
| uncapped | 1 core | unknown | unknown, then 1,364 |

The first guess was BBR's own filter, the highest recent sample, since a late thread can only make a sample too low. It read double, most likely when the proxy released what it had
buffered during a pause. On the real 50 Mbit/s link it read 48 to 50 at up to 3% loss, and 44 to 47 at 10%. On the real 5 Mbit/s link it read 4.8 during a backlog,
but as little as 3.6 on the live stream's small frames.

## In the regular faults

The simulator has `FLAPPING_ROUTE` and `LOSSY_ROUTE`, and the rig has `flap` and `degrade`. Both sit above TCP, so they model a loss as the stall that a retransmission causes.
Neither can show what loss does to congestion control; that takes two machines.
