# N1040. The history gives a write that was split the wrong tag

Status: mended

Found by: a model that reviewed the design, on df9984c0.

## How it showed

It was seen only in the code. A write that replaces over 8 MB of names is made as several copies, and its client gets the last copy's tag. The history listed the first copy's, which no read ever shows.

## Cause

An entry does not hold its write's tag, which is not known until the commit. The reader took it to be one tick after the entry's own.

## Mend

The two places that make copies add a field to the entry that counts them, and the reader adds that count (`EntryTicks`). Any other entry is unchanged. `EntryTicksTest` has both places.

Putting the entry just before the last copy would have needed no field, but a peer could then show the earlier copies without their entry.

## What is left

A replica of 0.5.0 ignores the field, and entries that it wrote have none.
