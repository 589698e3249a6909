# W13. One write from a clock that is years ahead spoils `latest` for good

Status: partly mended

Scripts: `depots-wrong-clock-spreads-to-its-trains --writes`

## How it showed

One write from a clock that is years ahead spoils `latest` for good. `one-wrong-clock-breaks-latest-for-good`
Every replica adopts that stamp, and from then on an older reading can erase a newer. Trap: a later write to that same record must still win, and `latest` writes read nothing. Design it with S2.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

While the store's highest stamp is over a minute ahead of the wall clock, a write reads its record and outranks only that (`StampChooser`). Otherwise nothing changes.
What a `latest` write hides stays in its record for good, so the record is enough. A record that cannot be read gets the highest stamp, as before, so `latest` still saves.
To a replica whose own clock is slow, every honest stamp seems far ahead, and the first version made its writes lose to older ones. So one that is over 30 s behind its depot, or for a depot behind most of its links, stamps with their time, as far as a stamp that it has been sent bears that out (`FleetTime`).
A process that has written to 65,536 records that are far ahead goes back to the old rule, since its own wall clock is then probably what is wrong.

**Still open.** If it is a depot that is ahead, and it writes, its trains follow it for as long as it stays wrong, and every record that they write meanwhile is spoilt for good.
The check of histories met it too, as older readings that beat newer ones. It came back with `FleetTime`, which was kept because without it a slow train does worse than at 0b2edc2, and with it no case is known to.
A train cannot tell that from a slow clock of its own. Letting the trains outvote the depot was turned down, since trains that all woke in 1970 would then take a right depot with them.
The history check found a second way: a `latest` write to a record that cannot be read gets the highest stamp, and so beat a delete that was made 15 s later.

## Test

`WrongWallClockTest.oneWriteFromYearsAhead…` fails at 0b2edc2, and the simulator now checks that every write outranks its record. `one-wrong-clock-breaks-latest-for-good` passes in both modes.

## Attack

Random writes of every kind, with one clock ten years ahead, ended the same on this build, 0b2edc2 and 0.1.0, by delta and by snapshot. The first mend made a train whose clock is two minutes slow lose to an older reading, and the second let a depot that is ahead spoil its trains' stamps without writing; both were mended and rechecked. Still open: once such a depot has made one write, its trains follow it, and every record that they write to meanwhile is spoilt for good.

## Cost

Until the wall clock has caught up with such a stamp, every `latest` write reads its record, and every `keep` write reads it twice. That was not measured.
A write no longer outranks far-ahead writes to *other* records. A replica whose wall clock is far behind, and that has not linked since it started, stamps with its own time.

