# W26. A key is forgotten at a restart if its write lists several ETags

Status: mended

Scripts: none

## How it showed

The tester of the clients and the API found it. A write with an `Idempotency-Key` and three ETags in `If-Match` was saved. After a restart its copy got 412, "Nothing was saved", in place of its tag.

## Cause

A request is known by its key and a hash of its edits. That hash took the ETags in the order of a set, which differs from one process to the next.

## Mend

`RepeatedWrites` sorts them. The hash of any other request is unchanged.

## Test

`RepeatedWritesTest.theOrderInWhich…` failed without the mend, and its other case pins the hash that earlier receipts have. The tester's script passes.

## Attack

The tester only read the change, and ran its script again. Nothing more was found.

A second tester sent 60 keyed writes of every kind, with up to 14 shuffled ETags, again after kills and a clean stop. Every copy got the first answer.

## Cost

None.
