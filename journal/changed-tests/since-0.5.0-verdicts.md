# Tests that changed since 0.5.0, judged

A model that wrote none of them judged the changes from efe16b16 to 7913e389 to existing tests, audits and scripts. It left out new tests, and edits that only follow an interface. A verdict rests on reading alone, unless it says that something was run.

Two changes were wrongly looser, and both are tightened. The same model made those two edits of one line each, and nobody else has judged them.

## The simulator

| test | what changed | verdict |
|---|---|---|
| `CounterTraffic` (d12d5a97) | A drafted reset need not cancel an increment that arrived during its draft. | **It was wrongly looser.** The old demand was wrong, but the new one let such an increment either count or vanish, and `docs/counters.md` says that concurrent changes survive. It must now count, unless a `latest` reset outranks it or an operator gave it up. We ran 30 seeds of `--store --counters`, in which writes passed 352 drafts, and all were clean. We planted no bug to prove the new demand. |
| `Ledger.loggedUnseen` (a2959937) | A write that only a damaged log knows of counts as destroyed. | It is looser, and right. It cannot excuse the loss of a confirmed write, since it takes only writes that no audit has seen in a log or an outbox, and a client's confirmation is checked against the outbox at once. It does take the damaged log's word that the unconfirmed write was committed. We ran `--damage --seed 84`, which was clean. |
| `StorageAudit` (864a639b) | A slice may have a row from outside the scope only if a depot was seen to send that train the row in a stored range. | It is looser for trimmed blocks, as that design needs, and stricter for whole ones, whose own mark used to be enough. A slice must still have every write within the scope. The excuse goes by the train's name and never lapses, so the same row would pass in a later slice. |
| `StampAudit` (b81f16b0) | While some stamp is far ahead, a write outside the scope may have a higher stamp than its record calls for, within a bound. | It is looser, and right by `docs/protocol.md`, since the train has only a filter of keys. The audit does not consult that filter, so it would miss a train that stamped all such writes too high. |
| `Operator` (618c8b80) | It also waits for a stranded train's files before it empties the folder. | It is as strict. That is the first step in `docs/scopes.md`, and the deadline and the check on parcels are the same. |
| `RandomRun`, `Nemesis` and the traffic of counters and files (7d988b5e) | Mixed fleets have link versions 7, 8 and 9. | They are as strict, and cover one more version. The random draws are the same, and only version 7 counts as old, as before. A thief now speaks 7 or 9, and never 8. |
| `FileAudit` | It asks another method whether a copy is sound. | It is as strict. Every chunk is checked, and a refused read still counts as unsound. |
| `BlindStampsTest` and `BlindOutsideScopeTest` (d56e99a9) | They delete the log's note of its scope along with the store. | They are as strict. The train would otherwise recover and never write blind, and no assertion changed. |
| `LastCommitTest` (3db5fcac) | It puts back the whole outbox, and not only its segments. | It is as strict. We ran it: it passes, and fails on all three seeds with the fix of fee22c5d taken out. |
| `MixedVersionsTest` | It tries four more pairs of versions. | It is stricter. |

## The other tests and the scripts

| test | what changed | verdict |
|---|---|---|
| `crew-mishaps.test.ts` (09ada9a3) | It waited for the photo in the history, in place of the picture on the page. | **It was wrongly looser.** Nothing then checked that this photo is shown, and the commit gives no reason. It now waits for both, and passed 13 runs of 13. We do not know whether the old wait had failed, or why. |
| `offline-rights.test.ts` (952646fb) | It reads until a rotated token opens the copy, where one read had to be enough. It also bounds how often the token is asked for. | The first is looser, and `docs/tablets.md` allows it, since it names no time. The test does not hold the client to the two seconds of its design. The second is stricter. |
| `PostgresMirrorIT` (f330f597) | After the depot's death it waits for a last row from the surviving replica, and not for a newer `as_of`. | It is as strict. `docs/mirrors.md` now says that `as_of` stands still at a replica that is cut off. The mirror must still move to that replica and equal its export, within the same 600 s. |
| `RecoveryFromDamageTest` (a2959937) | It waits for `current` before it reads, and checks the retry's tag. | It is looser on when the read works, and right, since the train is now `restoring` until that commit is back. It is stricter on the retry. |
| `FileRightsTest` | A nested reference to a file that the user may not read gets 403, where it got 200. | It is stricter, and follows `docs/files.md`. |
| `FileCallsTest` (537946eb) | A backup with a rotten file must get 503, unless damaged files are allowed. | It is stricter. The old checks still apply to the backup that allows them. |
| `FileDraftTest` | A refused read must throw, where it counted as a bad chunk. | It is as strict, and checks the same chunks. |
| `UpdateRulesTest` (c0f5eb7d) | The conflict must end when it is resolved, and no longer when the field is merely set. | It is as strict. `docs/counters.md` changed with it, and new cases check what a plain write leaves. |
| `DeliveriesTest` and `OpenApiOptionsTest` | [Their page](since-df9984c0-tablets.md) lists the changes. | The first is stricter. The second excuses the Java client two new options that only a queue needs, which is right. |
| `TidelineTest` and `ImportCommandTest` | One uses a fresh key, and the other's proxy answers the import's new reads. | They are as strict, since no assertion changed. |
| `CutAnswersTest` and `errors.test.ts` | They cut four forms of backup, and not one. | They are stricter. |
| The tests of upgrades, and `ProtocolVersionsTest` | They add the fixtures of 0.5.0 and link version 9. | They are stricter, and 0.4.0 is still checked. |
| `bin/test` and `.ci/run` | The unit tests end before those with real processes begin, and failures are listed last. | The same tests run with the same limits, and a failure still fails the run. Real processes no longer meet the unit tests' load, which was an accident and no part of any test. |
