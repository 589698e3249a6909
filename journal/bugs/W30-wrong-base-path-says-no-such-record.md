# W30. A URL that ends in `/v1` makes every record seem missing

Status: mended

Scripts: none

## How it showed

The tester of the clients and the API found it. `tideline get --url http://host:7400/v1` exited with 3, "no such record", for a record that was there. Both clients read such an answer in the same way.

## Cause

The replica answered "There is no such call" with 404, which for a record's path means that the record does not exist.

## Mend

An unknown path that has something before `/v1/records` gets 400, which says to give the URL without a path. That serves older clients too.

## Test

A case of `BadInputTest` failed without the mend. The tester's script passes.

## Attack

The tester only read the change, and ran its script again. Nothing more was found.

A second tester tried 29 endings of the URL. In `client-js`, a wrong path with a `?` or `#`, or the collection `..`, still gave no record. Those are now a `RangeError`, with a test that failed first.

Two more found proxies that drop `/v1`, or double or drop a slash. A path that begins with `/records` now gets 400 too, and both clients no longer take "There is no such call" for a missing record (`TidelineTest.aPathThatAProxyHasSpoiltIsNotTakenForAMissingRecord`, and a test in `client-js`, which both failed first).
An nginx that rewrites a prefix also decodes `%2F`, and so asks for another id. No replica can see that, so the API's page says that a proxy must pass the path on unchanged.

## Cost

None.
