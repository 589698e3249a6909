# L14. A second process cuts a live log

Status: mended

Scripts: `second-process-cuts-a-live-log`

## How it showed

A second process cuts a live log, if somebody has deleted `lock`. `second-process-cuts-a-live-log`. It lost 48 to 84% of the confirmed writes, in 5 runs of 6. `Log.open` runs before RocksDB takes its own lock.

## Cause

The only lock was on a file, and a second process makes a new file of that name. It then recovered the live log before RocksDB's own lock stopped it.

## Mend

`DataFolder` first takes `flock` on the folder itself (`FolderLock`), which cannot be deleted without the data. The file `lock` stays, for older releases and for file systems that cannot lock a folder, such as NFS. RocksDB's own lock is tried too before anything is changed, which finds a running process on those, or one of an older release. A *second* process of an older release can still cut the log.

## Test

`StartupTest.aSecondProcessIsKeptOutThoughTheLockFileWasDeleted` failed without the mend. `second-process-cuts-a-live-log` passes, also with `--control`.

## Attack

With `lock` deleted, ran `serve`, `verify` and `salvage` beside a running replica, also through a symbolic link: all are refused, and the segments are untouched. Reading showed that this build could still cut the log of a running 0b2edc2. That was mended, and rechecked with real processes.

A later attack: With `lock` deleted, `restore` into the running replica's folder was refused. Nothing was found.

## Cost

Three native calls, and one descriptor.
