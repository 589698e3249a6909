# N28. A train idles after a neighbour carried its writes

Status: mended

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

After a neighbour has carried many of a train's writes, the train compares them with its depot's before it catches up. That took 85 seconds in our test.

What it takes: a neighbour carried the writes.

## Cause

`ForkCheck.compare` sends 2,048 hashes a round trip, and holds the stream back.

## Mend

While all writes prove the same, each question covers twice as many pages as the last, up to 64 pages of 2,048 writes. A page takes 16 bytes in place of 16 KB (`PageDigests`). A page that differs is compared write by write, as before.

`CompareWrites` has no numbered fields, and earlier releases refuse a second question before they have answered the first. So the pages travel in an ordinary question about the complement of the clock. An earlier release answers that it cannot tell, and the train then compares write by write on that link.

We did not let the streams run during the comparison, because they could remove values that a fork must copy.

## Test

`LongComparisonTest` counts the questions, which were one for each page before, and finds a fork in the first and in a later page of a question.

## Cost

A comparison with a peer of an earlier release takes one more round trip. The streams still wait while both ends read and hash the writes.
