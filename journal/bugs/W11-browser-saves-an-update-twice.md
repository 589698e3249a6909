# W11. In a browser, `update()` is applied twice

Status: open

Scripts: `browser-saves-an-update-twice`

## How it showed

In a browser, `update()` is applied twice, and a saved write is reported as refused. `browser-saves-an-update-twice`
Chromium resends a POST after a reset, unseen, and the copy gets 412. It needs a key by which the replica knows a repeat. Trap: equal values do not show whose write it was.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
