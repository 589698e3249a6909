# N123. A Java client's feeds block its writes

Status: mended

## How it showed

A model examining the clients found it. With 256 feeds and live queries open, a client's next write was not sent.

## Cause

Streams, waiting reads and writes shared a pool of 256 connections.

## Mend

The pool has no limit of its own.

## Test

`TidelineTest.openStreamsHoldUpNoWrite`.

## Cost

A client opens as many connections as it has calls in progress, and only the replica's limits bound them.
