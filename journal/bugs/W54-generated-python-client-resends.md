# W54. The generated Python client sends a write again, unseen

Status: partly mended

Found by: the tester of the clients and the API.

Scripts: `unseen-resend-undoes-a-later-write`

## How it showed

The documents said that the Python client from openapi-generator works as it comes. After a reset, its conditional put got 412 though it was saved.
In a tunnel, a put with `wait_for=peer` and a time limit was saved again, and replaced a colleague's later rating with no conflict.

## Cause

urllib3 takes `PUT` and `DELETE` for safe to repeat, and sends them up to three more times. The generated code gives no `Idempotency-Key` unless its caller does.

## Mend

The project ships no Python client, only an example and instructions. Both now set `retries=0`, with which the tester's script passes.

**What is left.** A caller who does neither still meets it, and no replica can help. Take a resend, and a second caller who means to make the very same write. The replica gets the same bytes at the same time in both runs.
In the second it must save the write, or give 412 for its condition, so it does in the first. Only a key tells them apart, and refusing writes that have none would break promise 5 for every `curl`.

## Test

The script here resends by hand, and is expected to fail. No test of the suite runs the example, which needs Python's packages.

## Cost

None.
