# W16. An old disk answers with replaced values until a peer tells it that it is old

Status: partly mended

Scripts: `rolled-back-image-answers-with-replaced-values`, `live-copy-put-back-over-an-older-folder-passes-for-the-original`

## How it showed

An old disk answers with replaced values until a peer tells it that it is old. B19 in `check-history`
A rolled-back image cannot be told from a restart, so that part has no fix. A folder that was copied back can be: see rule 2. Trap: on a file system that keeps neither inodes nor times of birth stable, an ordinary restart must not pass for a copy.

## Cause

Nothing in a folder said where it had been written.

## Mend

`log/place` holds its own inode and time of birth, and is made anew at each start, stop and minute. A folder in which it does not fit starts as `restoring`. Only file systems that are known to keep these stable are judged.

A folder with no `place`, as an older release's is, counts as copied if `store/CURRENT` was last changed before it was born. `cp -a`, `rsync -a` and `tar` all leave that, and every start makes that file anew. With no store, `log/memo` is judged in its place.

A copy from the folder's last run has the very same `CURRENT`. So any folder also counts as copied if some file in `log/` was born after `CURRENT` was written, and is older than its birth. A folder that was moved, and has run since, has no such file.

## What is left, and why

In each case an honest restart leaves the very same folder, and a replica that is out of reach has nothing else to go by.

| the old folder | is the same as that of a replica which |
|---|---|
| an image that was rolled back | has been switched off since the image was taken |
| a copy from the last minute before a crash, or from an older release's last run, written over the same files, if no file of the log had been replaced since | stopped as the copy was taken, and whose files were then given to another owner or touched |
| one of an older release, copied without its times | made those files just now, as far as their inodes and births show |
| on a file system that keeps neither stable | was mounted again |

So the old folder can be refused only by making that replica `restoring` too, which gives a crew 503 after every restart in a tunnel, against promise 3. The owner's rule therefore asks only for what inodes and times of birth show.
Only a counter outside the disk, such as a TPM's, could tell them all apart, and trains are not known to have one.

## Test

Two cases of `CopyDetectorTest` failed with the detector switched off, and `aFolderWithNoSuchRecord…` before those times were looked at. `rolled-back-image-answers-with-replaced-values` shows what is left.

## Attack

A copy that was taken during a replica's last run, and written back over the same files, was not noticed, and the train answered with a replaced value. That was mended, and rechecked with real processes and a clean stop. A copy from the last minute before a crash still passes, as the limits say.

A later attack: Folders that were put back by `cp -a`, `cp -r` or `tar`, also from a copy of a running replica, started as `restoring`, across a restart too. One that lacked `log/place` answered with the replaced value. That is now mended for copies that keep their times.

At first only `memo` was looked at, with 2 s of slack. A tester found both faults: a folder that had been moved and had since run passed for a copy at its upgrade, and a copy taken just after a stop did not. The next mend asked that *every* file be older than its birth, and another tester put a copy back over the files that were there. All three scripts now pass, though that one's mode for `rsync` was not run.

A flaky run of `CopyDetectorTest` showed one more. A copy of `place` that is written within the tick of its birth has two equal times, which passed for having no birth, and it may get the freed inode. `soIsOneWhoseFileWasWritten…` failed before that was mended.

Another tester put a copy of a *running* 0.1.0 train back over its folder, with no start in between. `store/CURRENT` is then the very same file, and only `log/memo` is older than its birth, as it also is in a folder that was moved long ago.
Asking whether any file had changed after the memo's birth would not do, since `cp` leaves the later files where they are. Asking whether there has been a *start* since does. `soIsACopyFromItsLastRun…` failed before, and the script's mode `over` passed, as did the three earlier scripts. Its mode for `rsync` was not run.
The script now shows what is left: the train makes no write of its own, so its memo is never replaced. For a while it missed its case, because a 0.1.0 train can no longer link to a current depot. Its depot now runs 0.1.0 too. The script fails as expected, and its control passes.

A tester then made 22 restarts on ext4, after `chown`, `chmod`, `touch`, renames, hard links or an earlier move. No honest restart was taken for a copy, and all 8 copies were noticed. A wall clock that is set back, other file systems, and a live copy written over the folder were not tried.

## Cost

A new file, and one small synced write a minute. A folder that is moved to another file system is `restoring` until it has caught up, and on a lone depot with no train that takes `accept-loss`. So is one whose wall clock was set back past the birth of a file of the log, if that file is given to another owner before the next start.

## Attempt to refute

Another model [reviewed the argument](../checks/refutations.md#w16) that the rest cannot be prevented. It stands.
