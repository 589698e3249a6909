# N823. A stranded train stops saying so once its writes have been reissued

Status: mended

Found by: the simulator, in `--scopes --damage --seed 908095572642` on f7b9dd67. No release had the bug.

## How it showed

An operator runs `accept-loss --force` on a depot while a stranded train still has its folder, and the depot gives that train's parked writes new tags. A second later the train no longer says `stranded`, and it never does again. Nothing is lost, but nobody is told to empty its folder, and roll calls in that run waited for the depot.

We saw it again in `--scopes --seed 998404978778` on f6634d6d, when we let that run go on for 15 s without emptying the folder. There the train said `current` and waited for nothing, though it held 67 writes that its depot's log lacked. That run has two copies of the train too.

## Cause

The train has logged the originals, and goes on offering them. The depot parks them, and discards them every five seconds, as it does with parcels that have copies. It declines such writes only if their sender has merely parked them. Each time that they are on their way again, the depot hopes that parcels will close the gap, and begins its 20 s afresh.

It needs no second copy of the train. The script showed a second cause, which needs no `accept-loss` at all. The depot also took back its word whenever it could not have taken a snapshot just then, for example because it was catching up with another depot.

## Fix

- A depot declines reissued writes from a scoped train even if that train has logged them, since that train sends no snapshot which could rely on their parcels. It looks at what it has reissued each time, and no longer only when an offer comes.
- A train that has been found stranded stays so on that link until its gap has closed.

`StrandedTrainTest` has a case for each cause, which fails without its fix, and one for a depot that restarts in between.

## What is left

The verdict belongs to the link. After each new link, a stranded train is `current` for the depot's 20 s of patience, as it was on its first. It then has all that the depots have, and also shows the lost writes.
