# C9. An index merges the same rows for ever

Status: mended

Scripts: `index-merges-the-same-rows-for-ever`

## How it showed

An index merges the same rows for ever, writing over 50 MiB a second while idle, on every replica. `index-merges-the-same-rows-for-ever`. Each small merge makes another small level. Trap: a lower constant only moves the edge.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

A merge of small levels was chosen anew at each step, so it could take what it had just written. Now every merge runs to its end, and all its steps add to one level. So each leaves fewer levels or fewer dead rows, whatever a segment holds.

## Test

`SegmentLevelsTest.mergingComesToRestThoughSegmentsFillUpWithFewRows`. The script passes: at rest after 20 s.
The tests of the first mend were run on the code from before it, and failed.

## Attack

After the same load as for C8, the replica wrote nothing and was idle within seconds. Nothing was found.

## Cost

None.
