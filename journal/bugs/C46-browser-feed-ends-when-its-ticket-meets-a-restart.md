# C46. A browser's feed ends for good when its ticket meets a restart

Status: mended

Found by: the tester of the clients and the API.

Scripts: none

## How it showed

The replica restarted, or a token was added to its file, between the issue of a ticket and the opening of the socket. `changes()` and `live()` threw a `Refused` with 401, though the token was valid.

## Cause

Both void all tickets, and the client took every 401 for a refusal that would be repeated.

## Mend

A 401 from the socket counts as a lost connection. A token that really is withdrawn is refused when it asks for the next ticket.

## Test

"a feed whose ticket has lapsed" in `client-js` failed without the mend. The tester's script passes.

## Attack

A second tester tried it, and found nothing.

## Cost

None.
