# Scopes as users meet them

How a scoped train is fed is recorded apart. This page is about its HTTP API, its certificate, and the tools that test it.

## Never 404 for what is not held

Users' rights already had one filter beneath every read. `ScopeCheck` sits inside `Authorisation`, so it runs after the rights, and again wherever they are checked: after each wait, and on each piece of a streamed answer.

That leaves a race, since the scope can narrow between the check and the opening of a view.

| option | verdict |
|---|---|
| Check again as the answer is written. | Not enough. A 404 is thrown before any byte is written, and a scope can narrow and widen again meanwhile. |
| Read the scope before and after opening each view. | It works, but every reader would have to remember it. |
| **Let the view say what it holds.** | Built. The scope is part of the store's label, and the filter refuses a view that lacks its ranges, with 503. |

`EveryRouteTest` gives a train the same ranges as a user has, and demands that the train answers 421 exactly where the depot answers the user 403, and the same text elsewhere. A new route is walked as soon as it is in the OpenAPI file.

Smaller choices:

- `within=scope` narrows to the held ranges, not the wanted ones, so a crew goes on working during a widening. With `wait_for=current` it waits for the wanted ones.
- It leaves out the index definitions, although every train holds them. Otherwise its digest would not equal a depot's for the ranges in the flags.
- A 421 names only the part of the scope that the caller may read.
- Any change of scope ends every open stream. A stream that went on after a widening would silently lack the new ranges.
- A repeated write with an idempotency key gets its tags, even if the scope or the grant has narrowed since.

## The feed's ids

A feed's id has a fingerprint of the writes before it, so that a reverted machine cannot resume a feed over other writes. On a full replica that is a hash of the map. In the middle of a sparse block the map is unknown, and repacking moves the blocks' ends.

| option | verdict |
|---|---|
| Never repack sparse blocks. | Each names all 2,400 writers. By calculation that would triple a 5% train's log. |
| Hash the last row, or the last few. | Two histories can differ earlier and end alike. |
| **Hash the map at the segment's start, and every row since.** | Built. It is exact, and resuming reads at most one segment, as it already did. |

The id also has a hash of the scope, so a feed that is resumed under another scope sends `reset`.

## Grants in certificates

The extension is critical, so that release 0.3.0 refuses the holder. But curl, browsers and Java refuse it too, which would have broken `--http-tls`. So `cert.pem` has a second certificate for the same key, with no grant and no common name. Every release refuses a link's certificate that has no common name.

Issuing a narrower grant would leave the wider certificate valid. We considered revoking it as a side effect, but a revocation cannot be undone, and can leave the train's writes parked. So `certs issue` refuses until the operator has revoked the name.

## The crews' page

`within=scope` would have been the wrong tool: for a line that the train lacks, the page would say that nothing is open. The page asks for the line's range of ids instead, and the train refuses.

## What real processes found

The demo's scoped train stopped in two runs of five. A slice with no rows at the start of a batch met a bug in the store's sorter, which the simulator's usual store does not have.

These figures are single runs on ten cores of a machine whose load was over 50, with the flight recorder on. Trust the bytes and not the times.

| `bench scopes --seconds 20 --held 3000000` | |
|---|---|
| live rate of 200 different scopes, median and highest | 0.138 and 0.193 Mbit/s |
| the depot alone, and with those trains | 0.41 and 1.63 cores |
| the store and the log of a train with 5.0% of the writes, against the depot's | 5.3% and 11.1% |
| its lag at p99 | 1.2 s |

The first `bench storm --scoped` had the right digests and the expected bytes, but trains' own writes took 26 to 100 s, and they were `current` only after that. The depot's profile had three large parts. It was still sealing the prepared log. It read that log once for each writer to take fingerprints. And to admit a train's writes outside its scope, it decoded the whole log since that train had left.

The history checker ran four times with scoped trains.

| seed and faults | result |
|---|---|
| 3, ordinary, with files and users | Its only complaint was the checker's own mistake: it demanded files from outside a train's scope. |
| 7, mostly changes of scope, under TLS | Indexed queries lacked records after a widening. And a read whose scope changed while it waited got 421 in place of 503. |
| 7 again, after both were fixed | It passed. |
| 11, `--with known,damage-outbox --seconds 80 --round 40 --trains 5` | It failed. A scoped train with a damaged log was refilled, and then took its own unconfirmed writes for a fork, though no machine had been reverted. Its copies brought deleted values back on every replica. |
