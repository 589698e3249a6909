# N940. A keyed upload from a pipe saves an empty file

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

Soon after a train got a new disk, a Java program uploaded a photo from a pipe, under an idempotency key. The call reported success, and saved 0 bytes over the earlier photo.

## Cause

A new disk refuses an unknown key until the client names that disk. It did so only after it had read the body. The client then opened the source again, found it drained, and checked only a length that had been declared.

## Mend

There are three guards, since each leaves a case to the next.

- The replica refuses the key before it asks for the body, so the pipe is unread, and the upload succeeds. Such an upload also no longer crosses the link twice.
- A replica of 0.5.0, or a proxy that buffers, still takes the body first. So `SameBytesCheck` fails a second sending that does not begin with all the bytes of the first, before it ends. Comparing only the lengths would have missed a first sending that was cut.
- The program may itself retry with the same `Upload`. So `Upload.of(Path)` opens a pipe or a device only once.

At first the replica refused early even if the client was already sending. A model tester showed that this broke a browser's upload which took longer than the replica had been up: the browser reads the refusal only after its last byte, when the key looks older than the reach in that refusal. So the early refusal is now only for a client that awaits `100 Continue`. `KeyedRetriesTest.butTakesTheWholeBodyFirstFromAClientThatDoesNotWait` shows it.

An upload with neither a length nor a chunked body also saved an empty file, and now gets 400. It is not 411, because tablets know 400 as final.

Tests: `KeyedRetriesTest.anEmptyDiskRefusesAnUploadsUnknownKeyBeforeItAsksForTheBytes`, three in `KeyedWriteTest`, and `FileCallsTest.anUploadThatStatesNoLengthIsRefusedAndNotTakenForAnEmptyFile`.

## What is left

A program's own `Source` that gives other bytes in a later call is taken for a new file, as its Javadoc says.
