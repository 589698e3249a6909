# W49. A Java view forgets its first wait

Status: mended

Found by: the tester of the clients and the API.

Scripts: `java-view-forgets-its-first-wait`

## How it showed

`depot.after(a, t).after(b, t)` waited only for `b`, and said that the record of `a` did not exist. `after(a, t).whenCurrent(t)` did the same.

## Cause

A read can wait for one thing, and the second call replaced the first without a word.

## Mend

The second call throws. The Javadoc also says that a feed and the status never wait.

## Test

`TidelineTest.aViewThatWaitsIsNotGivenAnotherWaitInItsPlace` failed without the mend. The script passes.

## Attack

A tester made twelve reading calls through eleven kinds of view, and none answered without the write that it waited for. A view's *writes* do not wait, as its Javadoc says, so its `putIfAbsent` goes by what the replica holds at that moment.

## Cost

A program that chained such views must make each from the client itself.
