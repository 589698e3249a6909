# S21. A thief keeps a listening train from its depots for good

Status: mended

Scripts: `thief-keeps-a-listening-train`

## How it showed

In an attack on the mends of the other security bugs. A stolen train dialled a train that had `--listen`, and called itself a depot. That train then dialled no depot of its own, never heard of the revocation, and said `current`.

## Cause

A train stopped dialling once it had a link with any depot.

## Mend

Only a link that it has dialled itself counts, or one with a depot that has answered at one of its addresses. The end of another link does not put off its dialling either.
The caller is not refused, since an honest depot may list a train. So a train that is out of reach believes the thief until it hears of the revocation, as a depot that is cut off does.

## Test

`DiallingTest.aTrainDialsItsOwnDepot…` failed without the mend. The script passes.

## Attack

The script passes since the mend, and the change to dialling was read.

## Cost

A train that is listed by a depot which it does not list itself now keeps two links.
