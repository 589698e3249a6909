# S5. A stranger with no token uses up a replica's descriptors, and it exits

Status: mended

Scripts: `stranger-uses-up-the-files`

## How it showed

A stranger with no token uses up a replica's descriptors, and it exits. `stranger-uses-up-the-files`
`HttpService.serve` stops counting a connection that `hangUp` keeps for 10 s. Shown with limits of 8,192 and 20,000. Trap: counting them without evicting them locks honest clients out.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

A connection counts until it is closed. One that is lingering, or is sending a refusal or a page that takes no token, gives way as an idle one does, and is closed without waiting for TLS. Clients may take half of the process's descriptors at most, and strangers at the peer port an eighth.

## Test

`HttpServiceTest.answeredConnectionsThatAreNotReadStillCountAndGiveWay`. The script passes.
The tests of the first mend were run on the code from before it, and failed.

## Attack

Floods of unread pipelined pages, refused WebSocket upgrades and unfinished bodies were tried, each of 95,000 connections or more. The depot held at most 4,420 descriptors, and answered every honest health check within about 2 s.

## Cost

At the bound on connections, a slow download of the status page may be cut.
