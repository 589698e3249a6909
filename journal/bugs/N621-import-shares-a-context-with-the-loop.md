# N621. An import of salvaged lines shares a context with the loop

Status: mended

Found by: CI, in which one batch of `SalvageModelTest.andDoesIfAcceptLossReissuesSomeOfThem` got no answer in 90 seconds. That refused all the work after 7becd0a9, which has the race too.

## How it showed

1,970 repeats of the test passed, half of them with random delays between tasks. With import batches a sixteenth of the size, one of about 200 got a 500 at the same line of the test. Its cause was a `NoSuchElementException` inside `CausalContext`.

## Cause

`Environment.logged` gave every caller one cached `CausalContext`, and was meant for the loop alone. Even a question changes such a context. `NotesWithReissues` called it on the commit lane, through `ParkedParcels.writes`. N540's fix made the loop ask at every turn, and so made the race likelier.

The race can fail the batch, give either thread a wrong answer, or stop the loop. If the loop stops in a test, nothing ends the process and the request hangs. CI kept no stack, so the link from its timeout to this race is an inference: the same line, and the only race that we found there.

## Wrong guesses

We ruled out a lost wake-up in the HTTP server with 169,000 uploads, a cycle of locks by recording their order, and a cycle of class initialisers by reading the class files. The simulator cannot find such a bug, since it has one thread.

## Fix

`LastContext` keeps one context for each thread. A check that threw off the loop would have turned any caller that we had missed into a crash.

## Test

`LastContextTest` fails without the fix. A throwaway Java agent also recorded each unguarded field that the loop and another thread used in turns. It named this field within six runs of the test.

## Cost

One thread-local lookup for each call.
