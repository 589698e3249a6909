# W54. The generated Python client sends a write again, unseen

Status: mended for generated clients. For a caller who sends no key it cannot be.

Found by: the tester of the clients and the API.

Scripts: `unseen-resend-undoes-a-later-write`

## How it showed

The documents said that the Python client from openapi-generator works as it comes. After a reset, its conditional put got 412 though it was saved.
In a tunnel, a put with `wait_for=peer` and a time limit was saved again, and replaced a colleague's later rating with no conflict.

## Cause

urllib3 takes `PUT` and `DELETE` for safe to repeat, and sends them up to three more times. The generated code gives no `Idempotency-Key` unless its caller does.

## Mend

At first the example and the instructions set `retries=0`, which helped only those who read them. Now the OpenAPI file marks `Idempotency-Key` as required, so a generated client cannot be called without one. The server does not demand it.

**What is left.** A caller who sends no key, through a library that resends, still meets it, and no replica can help. Take a resend, and a second caller who means to make the very same write. The replica gets the same bytes at the same time in both runs.
In the second it must save the write, or give 412 for its condition, so it does in the first. Only a key tells them apart, and refusing writes that have none would break promise 5 for every `curl`.

## Test

The script sends a key only if the OpenAPI file requires one, and resends by hand. It fails on 0.3.0 and passes now. `OpenApiIT` checks that each write requires the key in the file, and is saved without it.

## Cost

None.

## Attempt to refute

Another model [reviewed the argument](../checks/refutations.md#w54) that the rest cannot be prevented. It stands.
