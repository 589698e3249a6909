# N823. A stranded train stops saying so once its writes have been reissued

Status: open

Found by: the simulator, in `--scopes --damage --seed 908095572642` on f7b9dd67. No release had the bug.

## How it showed

An operator runs `accept-loss --force` on a depot while a stranded train still has its folder, and the depot gives that train's parked writes new tags. A second later the train no longer says `stranded`, and it never does again. Nothing is lost, but nobody is told to empty its folder, and roll calls in that run waited for the depot.

We saw it again in `--scopes --seed 998404978778` on f6634d6d, when we let that run go on for 15 s without emptying the folder. There the train said `current` and waited for nothing, though it held 67 writes that its depot's log lacked. That run has two copies of the train too.

## Cause

The train has logged the originals, and goes on offering them. The depot parks them, and discards them every five seconds, as it does with parcels that have copies. It declines such writes only if their sender has merely parked them. Each time that they are on their way again, the depot hopes that parcels will close the gap, and begins its 20 s afresh.

We printed the depot's sets at each verdict to see this. The run also has two copies of that train. We did not check whether the bug needs them, or whether it is older than [the return of lost writes](../scoped-uploads.md#giving-lost-writes-back). The code that decides it is older.

## What to try

A depot could decline reissued writes from a scoped train even if that train has logged them, since no stream of that train can bring them. It has no scripted test yet.
