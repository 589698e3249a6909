# W31. After the Back button, a browser reads a value that it has itself replaced

Status: mended

Scripts: none

## How it showed

The tester of the clients and the API found it. When Chromium loaded a page again from its history, the page's reads came from the cache: an old body, an old scan, and 404 for a record that it had saved. All said `Tideline-State: current`, even with `wait_for=current`.

## Cause

Only streams and tickets had a `Cache-Control` header, so a browser could keep any other answer.

## Mend

Every answer that has `Tideline-State` has `Cache-Control: no-store` too. `client-js` and the crews' page also bypass the cache, for the sake of older replicas.

## Test

`RecordsTest.noCacheMayKeepAnAnswer`, and "no read is answered from a browser's cache" in `client-js`, failed without the mend. The tester's script, which uses Chromium, passes.

## Attack

The tester only read the change, and ran its script again. Nothing more was found.

A second tester found the header on sixteen kinds of answer.

## Cost

25 more bytes in each answer.
