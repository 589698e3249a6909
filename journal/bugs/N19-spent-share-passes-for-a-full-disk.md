# N19. A cut-off depot cuts its log with room to spare

Status: mended

Found by: a model testing d8a37b6d.

## How it showed

While the other depot was down, a depot deleted its whole log with 38% of its disk free. A train that had been away for a minute needed a snapshot.

## Cause

When unsettled writes had taken their share of the disk, `OutboxRoom` threw `DiskFullException`. The log then gave way, as it does on a full disk.

## Mend

A spent share is now a wait. `ShareWait` sets aside only the streams that bring unsettled writes, so another depot's stream passes them, and `waiting_for` names the wait. The depot still invites its trains to look elsewhere.

The streams that wait hold memory for unlogged writes, and could have filled it. So another depot's stream is exempt from that bound for as long as they wait.

## Test

`OutboxRoomTest.aDepotWhoseShareIsSpentSaysSoAndKeepsItsLog` and `uploadsThatWaitForTheShareDoNotKeepTheDepotsFromEachOther` failed without the mend. The tester's case passes on real processes.

## Cost

A cut-off depot stops taking its trains' writes sooner, since its log no longer makes room for them. The trains keep those writes. `/health` no longer calls such a depot full.
