# N293. The Java client says that nothing was written when a retry is refused

Status: mended

Found by: a model that read the code. Another model reproduced it with the test below.

## How it showed

A keyed retry got a 503 with `Tideline-Keys-Kept-Millis: 0`. The client threw `Refused`, which promises that nothing was written, though the first request may have been saved.

## Cause

The client did not read the header.

## Fix

`Http.open` throws `NoAnswer` if the header is 0. Other values need no check, since the Java client never resends a request unseen.

## Test

`TidelineTest.aRetryIsNotSaidToBeRefusedIfItsFirstRequestMayHaveBeenSaved`.

## Cost

A program that uses one key for different writes gets `NoAnswer` when a later one is refused, as it does in TypeScript.
