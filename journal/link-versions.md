# Agreeing on a version with a release that cannot

**Problem.** `9e0b540` refuses a `Hello` whose version is not 2, a `Hello` with bytes left over, and any unknown kind of message. Both ends
greet at once, before they have heard anything. A new replica must say that it speaks more, in bytes that the old one accepts.

| option | cost |
|---|---|
| Greet as 3, and on a refusal dial again as 2 | It fails when the old end dials, since our greeting has already left. The old end also shuns a refused depot for 5 s. |
| Whoever is dialled waits for the other's greeting | Mends that, but a new train still pays a refusal at each old depot, and must remember and forget who is old. |
| TLS's protocol negotiation (ALPN) | The standard way, and free. But `--insecure` fleets and the simulator have no TLS, so it needs a second mechanism. |
| A marker among the membership's depot hashes | Old replicas pool those and repeat them as their own, so they would soon claim version 3. |
| A marker in the random `instance` | Works, but one old start in 2^32 is taken for new, and the instance loses half its bits. |
| Pad the version's varint | Chosen. The old reader accepts `82 00` as 2, and the old writer never pads. No chance is involved, and it costs one byte. |

A varint has ten bytes at most, so a build can speak ten versions at once. The number itself is the oldest, which lets version 2 be dropped
without changing the scheme. The options were weighed by reading the old code; only the last was built.

**Kinds, not fields.** If messages could gain fields, every codec call would need the link's version, and each message a test for each version. With
only new kinds, one check in `Codec` covers them all, and a recorded link must re-encode to the same bytes, which is a test that needs no upkeep.

**Telling an old peer why it is not served.** It understands one sentence, the `Refusal`, and that ends the link. Refusing at the greeting would strand
the writes that only it holds. Keeping the link and saying nothing would leave its operator with `catching-up` for ever. So we fetch its writes first and then
refuse. Waiting for *no unsent writes* would never end on a busy train, so the wait is for the map that it greeted us with.
Nothing in this release is unable to serve version 2, so the only cause is the operator's `--min-peer-version`. Reclaiming removals will be a second.

**What the fixtures cannot show** is that the old *reader* accepts what new code writes: they check the format bytes of our blocks and chunks, not their insides.
Keeping the old jars in the repository would close that gap, at the price of binaries that nobody can review. The rig scenario runs the real old release instead.

## On the rig

`scenarios/upgrade.rig`: 3 depots and 6 trains as real processes on one shared machine, 3,000 writes a second for 260 s, starting on the real `9e0b540`.

| this build | seed | result |
|---|---|---|
| versions only | 108401228985082 | Every claim held. The resets at 77 s came just after the snapshots had finished, so they were moved to 76 s. |
| with compacted transfers and blobs | 121680439794882 | Every claim held. Snapshots resumed after the reset, both from old to new and from new to old. |
| with depots that prepare snapshots eagerly | 180628234247031 | Every claim held. |
| with blocks that resume after a cut (`f558bd8`) | 66672155813369 | Every claim held. |
| with revocation lists and the code for reclaiming, which had nothing old enough to reclaim | 13613911592530 | Every claim held. |

By hand: `9e0b540` refuses a folder that holds a 900 KB record and leaves it unharmed, and restores this build's backup of it to the same digest.
Also by hand, with `--reclaim-after 10s`: an old train returned holding one unsent write and one record whose removal had been reclaimed. Its write arrived, it was
told why it was refused, and once upgraded it dropped that record.

The rig ran without TLS. By hand, two old and two new replicas linked under TLS in every role, with an index defined and a certificate revoked, and ended with one digest.
Not run with the real old release: a gap slow enough that a new train would have it compacted. Only the simulator's version 2 replicas cover that.
