# N856. A depot in a large fleet says current without a linked depot's old write

Status: mended

Found by: `bin/tideline simulate --scopes --seed 414300872991 --seeds 1`, on c194340f. It fails in the same way on df9984c0. It is the only such seed in the sweeps since then.

## How it showed

The fleet had 13 depots. `depot-1` lost its power at 10 s, and had links to all the others again by 13.4 s. `depot-7` lost its power from 20 to 24 s. At 25.5 s `depot-3` was waiting for `depot-1`, and at 30 s it said `current`. At 34.5 s it still said so, and lacked a write that `depot-1` had shown at least 22 s before. No depot had named `depot-1` a straggler. That breaks promise 3.

## Cause

`depot-1` was behind a thin link, which its twelve new links had filled. Its second heartbeat to `depot-3` left a second after the first, and arrived 12 s after it. A heartbeat is dated by its echo of the receiver's clock, but these had left before their sender had heard any. One with no echo was taken to have left as it arrived. So `depot-3` stopped regarding the link as queued, and gave the map that followed, which named the write, a fresh grace of 4.5 s.

We first suspected the tree, since no stream had begun, and then [N924](N924-current-without-relayed-writes.md). The seed's messages showed that it was neither.

## Mend

The first heartbeat is taken to have left as the link came up, and the sender's own clock dates the later ones from it until an echo comes. A link that delivers other messages but no first heartbeat counts as queued too. It costs no traffic. The seed is clean, and `QueuedFirstHeartbeatsTest` fails without the mend.
