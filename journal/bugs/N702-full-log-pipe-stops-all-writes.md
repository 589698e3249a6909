# N702. A full pipe on standard error stops all writes

Status: mended

Found by: a model that used release 0.4.0 as a new user would, on real processes.

## How it showed

The replica logged its events on the loop, so a collector that stopped reading stopped the loop, and `/health` blamed the disk.

## Fix

`serve` replaces standard error with `QueuedLog`, which hands lines to a thread of its own and drops them beyond 1 MB. That covers every thread and library, and the JVM's own warnings go through `-Xlog:async`. A stop waits at most 2 s for the queue.

Logback's asynchronous appender would have covered only loggers, and not stack traces of uncaught exceptions. It would also have changed the properties by which operators set log levels. We did not try it.

## Test

`QueuedLogTest`.
