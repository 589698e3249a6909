# L4. A lost end of the log goes unnoticed

Status: mended

Scripts: `destroyed-log-end-gives-false-404`, `torn-sector-takes-the-last-commits`, `going-back-forgets-a-lost-end`

## How it showed

A lost end of the log goes unnoticed. `destroyed-log-end-gives-false-404`
With the last sector zeroed or the file cut short, 24 and 57 of 79 confirmed writes vanish, and `verify` passes. Nothing outside that file says where it ended. 
Destroyed bytes that no peer had cannot be brought back, but the replica must know, and say so. Also, each commit rewrites a sector that holds earlier ones, so a torn sector can take confirmed writes with it.

## Cause

Nothing outside the newest segment said where it ended, so a lost end looked like a commit that never finished. And the last sector, which held the only copy of confirmed commits, was written again by the next commit, by its receipt, by a seal and by each start.

## Mend

After each commit's fsync, its offsets and last tags are appended to `log/open-spans` (`OpenSpans`). A log that lacks a write named there is damaged: it is left as it is, set aside, and the replica waits for exactly those writes. `verify` reports it.
Those writes are also named in the head of a stand-in log, `salvage/0000-log`, which older releases do read, so they wait too.

No sector is written while it has the only copy of a confirmed commit. Each commit also writes what is then the last sector to one of two slots in `log/sector-copy` (`SectorCopy`), and the two files are synced at the same time.
A start puts a lost sector back. If the disk refuses that sector, salvage reads the copy in its place. The lineage has a copy of its own. A start no longer rewrites a last commit that has its receipt, and copies any other first, if there is room.

| other ways | why they lost |
|---|---|
| Start each commit on a 4 KB boundary. | A small commit takes forty times its room, and a segment, which costs a head and heap, holds a thousand. |
| Keep the copy in the segment, under the one fsync. | At its start, older releases take it for damage. Beyond its end, a large commit overruns it while rewriting the sector that it protects. |
| Sync only a ring of aligned commits. | An older release that starts after a power cut would not read the ring, and would lose confirmed writes. |

## Test

`LogCrashTest.aPowerCutThatDestroysTheSectorsBeingWrittenLosesNoConfirmedWrite` cuts the power at random steps of 400 histories, on a disk that then destroys any sector with an unsynced change. It and `SectorCopyTest` failed with the copy turned off.
`LogDamageTest.aLostEndIsDamageAndIsLeftAsItIs` and `RecoveryFromDamageTest.aLostEndOfTheLogIsReportedAndMadeUpFor` failed with the check of the spans taken out. `SalvagedLogTest.aLostEndCanBeNamedToAnOlderRelease` fails if no lost end is worked out, and `RecoveryFromDamageTest.aLostEndIsNamedWhere…` if the stand-in is not written.
All three scripts pass, the last against 0b2edc2, and changed to cut the file short, since a zeroed sector now heals.
Three runs of `check-history --mostly power,trap` (seeds 7001 to 7003) had 342 real power cuts, and every check held.

## Attack

Gave a lone depot a zeroed or refused last sector, an emptied or deleted segment, and a refused `open-spans`: it never denied a confirmed write, and healed from its train. Some 90 restarts with kills, alternating with 0b2edc2, were never taken for damage. Reading showed that an `open-spans` which could not be written stayed out of date for good, and its mend was only read. It also found that going back to 0b2edc2 forgot a lost end, which has since been mended.
The copy lost nothing in 180 real kills at random file calls, with every unsynced sector destroyed. The history check found that its first form read the sector back at a new segment, so that one refused read ended the process. It is now kept in memory (`SectorCopyTest.noCommitReadsAnything`, which fails with that read put back).

A later attack: Five runs of four replicas that went back and forth between this build and 85565ec or 0b2edc2, with kills and cut links, lost nothing and converged. The stale sector copy that an older release leaves did no harm in them. They had no power cuts.

A later attack: A real process was killed 220 times at a random file call, also while starting, and every sector with an unsynced change was then zeroed or filled with noise. No confirmed write was lost, where 85565ec lost four in its second round. Another 140 rounds alternated with 85565ec and 0b2edc2, with unsynced writes undone. Nothing was found.

## Cost

Each commit has one more write of 4 KB, one of about 40 bytes, and a second fsync that runs beside the first. A seal has two more fsyncs. Three new files, which older releases ignore; the copies take 32 KB.
A folder that is copied file by file while it runs may pass for damaged, which it is.
With all the mends so far, single writes were [16% slower](../cost-of-the-mends.md) by the medians. This one's share was not measured apart.
