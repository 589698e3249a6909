# C42. Behind nginx, `update` never ends, and a live query shows nothing

Status: mended

Scripts: none

## How it showed

The tester of the clients and the API found it. With nginx compressing JSON, `update()` of `client-js` went round on 412 for ever, 102 times in 3 s. With its default buffering, `live()` over `fetch` gave nothing in 7 s.

## Cause

A proxy that compresses marks an ETag as weak, with `W/`, and HTTP lets no weak ETag meet `If-Match`. And nginx holds a stream back until its buffer is full, unless it is told not to.

## Mend

Both clients and both pages take the `W/` off, which is safe since the ETag is a hash of the record, and not of its bytes. The replica still follows HTTP, so other clients must do the same.
Feeds and live queries have `X-Accel-Buffering: no`.

## Test

`TidelineTest.anETagThatAProxy…`, its like in `client-js`, and `RecordsTest.noProxyMayHoldEventsBack` failed without the mend. No test has the pages behind such a proxy.

## Attack

The tester ran `client-js` behind a real nginx with compression: `update()` saved, and `live()` answered at once.

A second tester used both pages, and nine commands, behind nginx. Nothing was found.

## Cost

None.
