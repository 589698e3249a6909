# N705. `import` fails behind nginx

Status: mended

Found by: a model that used release 0.4.0 as a new user would, on real processes.

## How it showed

Its batches have 4 MiB, and nginx takes 1 MiB by default. The Java client took the proxy's 413 for a lost answer, so the command also said that the records might have been saved.

## Fix

The client reports a proxy's 413 as a refusal. `ImportBatches` then saves the batch in halves, cut between records where it can, and makes later batches smaller. A single write that is too large ends the import with its place and the nginx setting.

## Test

`ImportCommandTest`.
