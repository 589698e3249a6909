# L4. A lost end of the log goes unnoticed

Status: partly mended

Scripts: `torn-sector-takes-the-last-commits`

CI does not run `going-back-forgets-a-lost-end`, which is beside it and needs a built 0b2edc2 in `OLD_HOME`.

## How it showed

A lost end of the log goes unnoticed. `destroyed-log-end-gives-false-404`
With the last sector zeroed or the file cut short, 24 and 57 of 79 confirmed writes vanish, and `verify` passes. Nothing outside that file says where it ended. 
Destroyed bytes that no peer had cannot be brought back, but the replica must know, and say so. Also, each commit rewrites a sector that holds earlier ones, so a torn sector can take confirmed writes with it.

## Cause

Nothing outside the newest segment said where it ended, so a lost end looked like a commit that never finished.

## Mend

After each commit's fsync, its offsets and last tags are appended to `log/open-spans` (`OpenSpans`). A log that lacks a write named there is damaged: it is left as it is, set aside, and the replica waits for exactly those writes. `verify` reports it.

An older release that is run on a folder which awaits a lost end forgets that end (`going-back-forgets-a-lost-end`), so the documents say not to go back then.

**What is left.** That file is synced twice a second, and not with the commit. So if a power cut takes its end, *and* the disk destroys the sector that it was writing, the confirmed commits of the last half second in that sector still go unnoticed. Neither of the two mends has been tried:

- Syncing the spans with each commit would only tell of the loss, for a second fsync on every write.
- Starting each commit on a 4 KB boundary would prevent it. A small commit would take some forty times its room until its segment is repacked, a segment would hold only 1,000 of them, and each segment costs a head and heap. The padding could go in the commit mark, which older releases read past.

## Test

`LogDamageTest.aLostEndIsDamageAndIsLeftAsItIs` and `RecoveryFromDamageTest.aLostEndOfTheLogIsReportedAndMadeUpFor` failed with the check taken out. `destroyed-log-end-gives-false-404` passes, also with `--control`. `torn-sector-takes-the-last-commits` shows what is left.
Two runs of `check-history --mostly power,trap` had 220 and 124 real power cuts, and lost no write. The first broke B19 once, on a train that was offline, in a run that also gave replicas old disks; the history was not kept.

## Attack

Gave a lone depot a zeroed or refused last sector, an emptied or deleted segment, and a refused `open-spans`: it never denied a confirmed write, and healed from its train. Some 90 restarts with kills, alternating with 0b2edc2, were never taken for damage. Reading showed that an `open-spans` which could not be written stayed out of date for good, and its mend was only read. Still open: a depot that goes back to 0b2edc2 while it waits for a lost end forgets the loss, and then denies those writes on this build too, until its train returns.

## Cost

One more write call for each commit, of about 40 bytes and 11 for each clock in it, and two more fsyncs a second while it is logging. Not measured. A new file, which older releases ignore. A folder that is copied file by file while it runs may now pass for damaged, which it is.
