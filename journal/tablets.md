# Offline tablets

A tablet leaves its train, and must go on reading and writing. It is a client and not a replica, so that 25,000 of them add nothing to the clock maps. The code is in `client-js/src/offline`. Commit f4bca686 had a first version, whose queries and paged storage are kept. Its sending is not.

## What was wrong with the first version

- **It set a clashing edit aside on the tablet.** A report of "unsafe" then never reached the fleet, while the depot showed "closed" and no conflict. Now every edit is a plain write with `replaces`, and a clash is a conflict on every replica.
- **It sent an unanswered edit through any other replica,** and made the merge rules take the two saves for one. That needed a receipt in each record for ever, and origins in every value, and it still gave wrong answers beside `latest` writes.

## Saving an edit once

| option | verdict |
|---|---|
| Receipts in records, and twins in the merge rules | Rejected, as above. |
| A plain `Idempotency-Key`, retried at the same address | Wrong in two ways. One address leads to another replica on each train, and a replica that has dropped a key saves the retry without a word. |
| The key with its age, as the plain clients send it | `Tideline-Keys-Kept-Millis` reaches back only to the replica's start. A crash is the usual cause of a lost answer, so each one would have left an uncertain edit. It also trusts the tablet's clock. |
| **The key with a mark** | Chosen. |

A mark names a disk and its newest idempotency record. Records give way oldest first, so a disk that still has that one has all that came later, across any number of restarts. The tablet stores key, mark and lines before it sends them, and the replica saves an unknown key only if it can vouch for the mark. The check is in the write itself, because the tablet may change trains between two calls, and a browser resends requests unseen. An upload is also checked as it begins: a busy depot may turn over all its keys during a slow one, and the edit could then never be sent.

A refusal may be that of the browser's copy, so it counts only once the same disk says that the key is unsaved.

The price is a delay in place of a duplicate. An edit whose answer was lost stays uncertain until the tablet meets that replica again, or the user releases it. So does one whose *request* was lost. The window is short, since the mark is fetched just before the write. **Not built:** depots keep copies of trains' idempotency records, and could often settle such a key. That needs a search among the depots.

## Knowing that a depot has it

`wait_for=peer` is satisfied by a neighbour, and works only at the write's own replica. `POST /v1/deliveries` answers for any tag at any replica. For a file it asks the depots that should keep it, and moves no bytes. The author's own test would not do, since it takes a file that it no longer has for delivered, and so would a wiped train. The tablet works out the reference itself, so a lost answer to an upload costs no second upload.

## What the user saw

This section describes release 0.5.0. [Names by field](tablet-names.md) has replaced that design.

A record's `tags` do not say which field each is in. That is enough, because `replaces` acts only on the fields that a line touches, and a field that must spare a tag gets a line of its own.

The hard case is the tablet's own overlay. It shows "fixed" from the queue while the copy has meanwhile gained somebody's "unsafe". The record's tags now include that write, and the user's next edit would replace it unseen. Our first rule spared every tag that was newer than the overlaid edit. That also spared the tablet's own earlier edits, whose tags it learns late, and a delete would then have left the record standing. So a tag is spared only where the hidden *value* differs both from what the edit saw and from what it set. That was not enough: in one run of twelve the hidden value was the tablet's own *next* edit, and a delete then spared the put that had made the record. Tags that the tablet knows to be its own are now never spared as hidden. One limit remains. Since a tag does not name its field, a delete that spares a hidden value also leaves whatever else others wrote to the record after the overlaid edit was made.

A sync cannot say whether a counter includes an increment whose answer is still on its way. So an increment that is sent stores the sum that it should give, and shows that until a checkpoint is known to cover its tag. Others' increments to that field are hidden for that long.

A replica that is behind the copy cannot remove values that it lacks. A new value waits five seconds for it and then goes, at worst as a needless conflict. A removal waits for as long as it takes, since it would leave no trace.

## Tokens and keys

Everything is encrypted, with or without `key`, under a secret that the token unwraps. A stored hash of the token would have been a check that any script could skip, and one path is less code than two.

The database is named by the user and not by the token. Otherwise a new token would open an empty copy, and the old queue would stay behind with no sign. So another token gets an error, and `previousToken` hands the copy over. The old wrap is dropped only once a replica has accepted the new token.

A train in a tunnel may say 401 to a token that it has not heard of, or accept one that is revoked. So a lock is lifted by the replica that set it, or by one that is `current`.

## Opening 100,000 records

IndexedDB costs about 70 µs for a row, so the copy is a log in pages of a megabyte, which each tab replays into memory. The first port missed the second. Its time went on loading modules (280 ms), fetching pages (240), decrypting and parsing them (430), filling the map (70) and the query (160). These are medians of seven openings, on a machine with a load of 200 to 500, so differences under 100 ms mean little:

| change, on top of those above it | opening | a query |
|---|---|---|
| none | 1,274 ms | 125 ms |
| parse each page while the next is fetched | 1,153 ms | 58 ms |
| store records as arrays, without the names that all have | 1,175 ms | 76 ms |
| compare scalars without making their keys | 1,073 ms | 62 ms |

The first change cannot have touched the query, which shows the noise. So no change's own gain is proved. The floor for this design is `JSON.parse` of the whole copy. Beyond it, pages would have to be columns that a query reads without parsing records. We did not load `re2js` on demand, though it is the largest module: a page that had never run a pattern would then lack it offline.

## What the tests prove

We broke the client in six ways, and five failed a test: sparing hidden values, naming the tablet's own earlier tags, holding an unanswered edit, the stored sum, and waiting for a depot. The sixth removed the half megabyte that is reserved so that a full store can still note its sends. Chromium found room for those notes anyway, so the reserve is unproved.

## The example

The first crews' page called the API by hand, and `demo --stay` served it. The application uses the client, which needs Node to build, so it has its own command and the demo still needs only Java. It keeps status and severity in one field, which replaces the old page's rules for writing them together. A live page that redraws between a finger's press and its release loses the tap, so it waits for the release.

## Not tried

Safari, Firefox and a real tablet. A browser slows the timers of a hidden tab, so if that tab is the one that sends, the status may lag by up to a minute.
