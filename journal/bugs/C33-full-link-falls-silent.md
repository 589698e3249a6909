# C33. Healthy links fall silent on a full link with a short queue

Status: mended

Scripts: `full-link-falls-silent`

## How it showed

120 connected trains shared 200 Mbit/s, through a router whose queue held six packets, and the depot took one burst of writes. 90 of the links fell silent and were dialled again. It cost only time.

## Cause

TCP cannot go below a packet on the way, so the queue was always full, and a few sockets took the whole link. The others had lost their packets at the same moment. So their timers fired together, once a second,
into a queue with room for six, and the same ones lost each time. `ss` showed sockets with eight tries and no byte delivered, while the link was a third full.

## Mend

A crowd of sockets that are losing packets is paced by the kernel, to about an equal share of what gets through (`CrowdPace`). While it is, each one's longest wait to retransmit is drawn afresh, from 1 to 1.5 s.
Neither was enough alone. Nothing waits for a turn, and a socket that loses little is never paced.

Turns for lagging streams were the other design. They need a memory of which links are slow, and cannot call back what is already in the sockets when the trouble shows.

## Test

`FullLinkTest` has the same link in network namespaces. Without the mend 81 of 120 readers fell silent. With it none did, in 18 runs on a busy machine that allowed only 7 s of silence.
`CrowdPaceTest` has the cases in which pacing would do harm, and each fails with its guard taken out. The script passed three times of three.

## Attack

Twenty trains that overran their yard's own 4 Mbit/s held a train elsewhere, behind a policer, to their share. That was mended: a socket that was 40 times as fast as the share keeps half its rate.
A floor for every socket was tried first, and let links fall silent again.

A later attack: The first mend held a train with 100 Mbit/s of its own, behind a short queue, to the pace of a crowded yard elsewhere: 9 of 60 MB in 60 s, where 85565ec took 10 to 16 s for all. That was mended and rechecked (17 s). Random radio loss could not be tried, for want of netem.

## Cost

On such a link the burst took 49 to 74 s on a busy machine, where the link needs 38. Eight or more trains whose own radios lose over 15% of their packets may get half their rate. Each socket costs two system calls a second.
