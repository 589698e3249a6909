# N856. A depot in a large fleet says current without a linked depot's old write

Status: open

Found by: `bin/tideline simulate --scopes --seed 414300872991 --seeds 1`, on c194340f. It fails in the same way on df9984c0. It is the only such seed in the sweeps since then. No script pins it.

## How it showed

The fleet had 13 depots. `depot-1` lost its power at 10 s, and had links to all the others again by 13.4 s. `depot-7` lost its power from 20 to 24 s. At 25.5 s `depot-3` was waiting for `depot-1`, and at 30 s it said `current`. At 34.5 s it still said so, and lacked a write that `depot-1` had shown at least 22 s before. No depot had named `depot-1` a straggler. That breaks promise 3.

## Cause

We have not found it. The seed turned up after the last changes to the code, and we read only its log. That log shows no stream between `depot-1` and any other depot after the restart, and `depot-1` never became `current` itself. So ask why the tree did not take it back, and why the wait of `depot-3` ended.
