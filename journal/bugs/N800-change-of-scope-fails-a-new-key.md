# N800. A change of scope fails a new key on a new disk

Status: mended

Found by: `audit/strict-history/run --with scopes counters files --faults damage rescope disks --tls --seed 80002`, on 42294490. No release had the bug.

## How it showed

A scoped train is on a new or restored disk, so it still doubts the idempotency keys that it does not know. It is then given more ranges. For the second step of that change, the replica starts again inside its process, and holds the requests that arrive meanwhile for a second or two.

The restart begins `Tideline-Keys-Kept-Millis` again. So a request that was held gets a 503 which vouches for less time than the request's own age, and a client must take its key for one that the old disk may have had. Tideline's clients then throw `NoAnswer` for a new write, against promise D74. Nothing is lost or saved twice.

It happened three times in five changes of scope.

## Fix

A replica that starts again inside its process, with its store and the same disk id, passes `KeyAges` to its next run. That says how far back the keys reached, and when each was saved, so the reach stays true as old keys give way. The process keeps its port throughout, so no other disk can have had a request in that time. A restart for a damaged store passes nothing on, since the same fault may have taken keys.

`RestartInProcessTest` fails without the fix. We did not run the audit's seed again.
