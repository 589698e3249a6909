# N800. A change of scope fails a new key on a new disk

Status: open

Found by: `audit/strict-history/run --with scopes counters files --faults damage rescope disks --tls --seed 80002`, on 42294490. No release had the bug.

## How it showed

A scoped train is on a new or restored disk, so it still doubts the idempotency keys that it does not know. It is then given more ranges. For the second step of that change, the replica starts again inside its process, and holds the requests that arrive meanwhile for a second or two.

The restart begins `Tideline-Keys-Kept-Millis` again. So a request that was held gets a 503 which vouches for less time than the request's own age, and a client must take its key for one that the old disk may have had. Tideline's clients then throw `NoAnswer` for a new write, against promise D74. Nothing is lost or saved twice.

It happened three times in five changes of scope.
