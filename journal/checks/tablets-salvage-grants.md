# A newcomer tries tablets, salvage, scopes and grants

8 January 2027. The user was a model that had written none of the code, and read the manual before any source.
Everything ran from an unpacked release archive, as real processes on loopback, with no load. Each script ran once for each row.
[The scripts](tablets-salvage-grants) print `ok` or `WRONG` for each case, and always exit with 0. To run one, copy them
to an empty folder, and run `npm install fake-indexeddb` and `RELEASE=/path/to/tideline-0.4.0 node tablet.mjs`. `scope.mjs` needs `faketime`.

| what | commit | result |
|---|---|---|
| The tour's commands, word for word, but not `demo --stay` | 0f4a1f98 | As described. |
| `bin/check-release`, the only use of the Java client | a44de30c | Both clients install and work. |
| `tablet.mjs`: a train in a tunnel saves an edit and its answer is lost, and the tablet turns to the depot. Seven kinds of edit, with nothing, a delete or a put at either replica before the link heals. Bad receipts. | 0f4a1f98 | 35 of 35 right on both replicas and the tablet. Malformed receipts get a clear 400. |
| `chains.mjs`: 60 tablets make four random edits each, moving among a full train, a scoped train and the depot, all cut off from each other | a44de30c | 60 of 60 right, before and after healing. |
| `salvage.mjs wait`: the only depot loses its log, its outbox and its store's `CURRENT`. Its train returns before `accept-loss`. The file is imported three times, and with damaged lines. | a44de30c | 9 of 9 records right. Damaged lines are refused. |
| `salvage.mjs`: the same, with `--force` before the train returns | 0f4a1f98 | **4 of 9 records wrong**; see below. |
| `scope.mjs`: 13 kinds of write outside a scope, before and after writes from a clock a year ahead, and after a restart. Five writes over the fast clock's own values. | 0f4a1f98 | 44 of 44 right. |
| `scope.mjs other/x`: the same, but the fast clock writes nothing inside the scope | a44de30c | 44 of 44 right. |
| `depot.mjs`: with TLS, a grant is narrowed over unsent writes, which are salvaged and imported at two depots. Then one depot is replaced by the runbook. | 0f4a1f98 | All right, and each increment counts once. The digests agree. |
| `only-depot.mjs`: the only depot is replaced while its full train is away | a44de30c | It refuses reads until the train returns, and is then right. |

The tablet was the real TypeScript client in Node, on an IndexedDB in memory. No browser, tokens or systemd were used.

## Wrong answers

These are W33, but the known issues named only the delete. After `accept-loss --force` and an import, the absent train returns:

- Its `$pull` is undone, and nothing shows that.
- Its overwrite of a field, or of a counter, gains the old value as a conflict.
- The record that it deleted comes back **in a state that never existed**. The record was put with `n: 3, s: ["x"]`, and one write then
  added 7 and `"y"`. It comes back as `n: 3, s: ["x","y"]`.

The script prints a fifth `WRONG`, which is no fault: the depot rightly answered 503 while it restored for 0.2 s after the train linked.

## Mended

- A depot that had lost its roster told me to retire the absent members "or force it", and `fleet --retire train-1` answered that no such
  replica was listed. My first run of `salvage.mjs` ended there. The message and the runbook now name `--force` for that case.
- The page on scopes did not say what to do with the writes that a narrowed grant forbids.
- I reworded about 30 sentences in five pages.

## Small things that are left

- `salvage` prints increments and set changes in their stored form, such as `"n\u0000\u0000t364f…":[184114,1,7,7,49499]`. The runbook asks the operator to review that.
- After a complete import, the status still warns that "intact writes are not in the database", until `salvage/` is moved away.
- A narrowed grant logs `ERROR … the store has been found damaged`, and `setting the store aside`, which the runbook's table takes for a bad disk.
- The forbidden writes' tags are printed with the writer `unknown`. They import correctly.
- A replaced depot's first reason for waiting suggests `accept-loss`, even while the next reason names a train that will bring everything back.
- `accept-loss --trust nobody` succeeds for a name that is no member. An empty `receipt=` counts as none.
- An import that fails at once says "the first 0 lines are saved; --skip 0 goes on from there".

Five of these have since been dealt with. The status still warns after an import, since an operator may leave lines out, but now says what ends the warning. A narrowed grant logs no damage (`ContractorTest`).
A depot that awaits known members advises bringing them back (`WaysOutTest`). An empty `receipt=` gets 400, and an import that saved nothing suggests no `--skip`. The stored form, the writer `unknown` and `--trust nobody` are as they were.
