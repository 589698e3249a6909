# L23. An answer that is cut in its headers empties an export

Status: mended

Scripts: none

## How it showed

The tester of the clients and the API found it, with a relay that closed connections at random bytes. If that came after `Tideline-State`, but before the header that says where the body ends, `export --overwrite` replaced the good file with an empty one, and exited with 0.

## Cause

Apache HttpClient takes the end of a connection for the end of the headers. The answer was then a 200 whose body ends with the connection, and so was empty.

## Mend

The Java client, and so every command, takes an answer that has neither a length nor chunks for `NoAnswer`. A replica always sends one of the two.

## Test

`CutAnswersTest` cuts an export and a record after every byte, and both cases failed without the mend. The tester's script passes.

## Attack

A second tester found the same in `client-js`. Chromium too ends the headers with the connection, so `get` gave the right ETag and no body, and `update` took a counter from 1,000 to 1.
An answer with no body is now `NoAnswer` there ("an answer that a browser ends…", which failed first), and that tester's script passes.

## Cost

A proxy that ends an HTTP/1.1 answer only by closing its connection can no longer be used.
