# N422. Half a backup passes for the whole behind a proxy

Status: mended

Found by: a model that tested bdba4b5a, on real processes.

## How it showed

A replica with `--http-tls` was killed in the middle of an answer, behind nginx, which speaks HTTP/1.0 by default. `backup()` ended normally in both clients, with a part of the bytes. `tideline scan` exited with 2, for wrong arguments, in place of 5.

## Cause

nginx gave a proper end to the half answer. The clients did not look at a backup's bytes, and the Java client reported half a JSON answer to a read as an illegal argument.

## Fix

Both clients follow the lengths of a backup's parts, and throw `NoAnswer` unless the last part has come. The Java client reads every JSON answer through `Http.parse`, which throws `NoAnswer` too.

An export states its length to such a proxy. A backup cannot, because a snapshot can be read only once. So a backup that another HTTP client fetched in that way needs `tideline verify`. A restore refuses one that is cut short.

## Test

The two tests about a proxy in `CutAnswersTest`, and "no part of a backup that a proxy has ended properly passes for the whole" in `client-js/test/errors.test.ts`.

## Cost

The clients now depend on the outer framing of a backup.
