# Verdicts on the fault tests changed from 86d23b63 to 91f36d4f

These are by a model that wrote none of the code or of its tests. I read the diff, and not only the authors' lists.

**I rejected nine changes or outdated excuses. Seven are repaired, and two stay weaker but now say so.** I read the repairs, and did not run them.

## Rejected

| change | was the old test wrong? | what the change hid | now |
|---|---|---|---|
| A new test overwrote `CoverIsNoCopyTest`. No list had this. | No. | Three fault tests were deleted. | Repaired. They are back. |
| `FullLinkWatch` gave a second minute under load. | Yes. The link could not carry the backlog. | One full socket excused every replica, and a loop of resends fills a socket too. | Repaired. Each lagging replica must be gaining writes over a full link. That measured case does get more time than before. |
| `LogOverflowWatch` excused any log that passed its limit. | Yes, by the documented limit. | A snapshot that is never installed. | Repaired. |
| `CopiedDisks` excused a fork on any unconfirmed write. | Yes, but only beyond the logs. | A false fork that a log could refute. | Repaired, and stricter than before with wipes. It believes the replica's own confirmations. |
| `StampAudit` demanded only its own time of a write outside a scope. | Yes. That rule lost writes. | With raising taken out, seeds 1 to 70 all passed. | Repaired by `RaisedRankCheck`, whose later correction for deletes is right. Few seeds reach it, so `WritesOutsideScopeTest` is the main guard. |
| `CounterTraffic` kept its excuse for blind resets. | It was outdated. | A regression of the fix. | Repaired. |
| So did the oracle's `K3-blind`. | Likewise. | Likewise. | Repaired. |
| `B3-raised` lets a write have two tags. | **No.** Promise 3 forbids a repeat in the feed. | That repeat, which no page listed. | **Still weaker.** It is narrowed, and is a known issue with a script. The product is not fixed. |
| Two of the rig's scenarios compare 5% of each full replica. | No. It was slow. | Any difference in the rest. | **Still weaker.** The finding now names the share. |

## Other workloads, which no list has

`storm.rig` lasts 960 s where it lasted 760, so promise 4's minute begins 220 s after the last fault, and not 20 s. It is watched half as often, and has scopes and other links.
`rehearsal.rig` and `evening-real-data.rig` changed too, and the last has no trains that never left. A pass of one of these is no pass of its old form.

## Accepted

| change | verdict |
|---|---|
| `PeerClaims`, `BacklogDatesTest`, `ContractorTest`, exact sums at every depot, and the oracle's bounds from sums and from fed causes | Stricter. |
| `ReplacementTest.anEmptyDepot…` | The old test demanded a `current` that promise 3 forbids. Its two successors keep every other demand. |
| `RollCallAudit` before the founding | The old condition was true of nobody, and so demanded the impossible. |
| `BadBlocks`, `Machine.replaceStore` and `Revert` | They now do as a real server does. |
| `Operator` waits 7 s after `--trust`. | The old one demanded news that could not yet have come. A false `stranded` in those seconds goes unseen. |
| `StrandedInRollCallTest` allows 50 s. | The old limit demanded a false alarm, which a second case now forbids. |
| `ForkedCounterTest` | The sums are as before, and it pins the new conflicts. |
| `BlindStampsTest`, `twins.test.ts`, `ReceiptsTest`, `EveryRouteTest`, `json_grammar` and `mixed_fleet` | The behaviour changed on purpose, and the new one is held as strictly. |
| The removed script `write-outside-a-scope-inherits-a-wrong-clock` | A passing test has its case. |
| A grant holder's 503 after a full disk | It is reported apart, and replaces a wrong 401. |
| The rig's comparison of scopes, three planted bugs, `OrphanedParcelsTest`, `RandomHistory`, and the old scripts that gained helpers or modes | As strict. |

## The open rejections of [the third verdicts](verdicts-3.md)

| rejection | now |
|---|---|
| D47, a full backup's scope, D44, and a fed write's causes | Met. |
| Nothing runs `--store --counters`. | Met, with eight fixed seeds. |
| The operator wipes a stranded train. | Met. The last check for lost writes is still off after any operator's step. |
| Four old scripts that had no equal test | Each now has one, by [their author's list](answers.md). I did not read those tests. |
| No test has invented writers below feature level 1. | It is a known issue with a script. |
| A script ignored gcc's exit code. | Met. |

## `history_counters.py` and `history_mirrors.py`

Both are sound, and accepted. A sum's digits name its increments, so a lost or doubled one shows. These gaps are left.

- `$set` only ever sets 0, so a lost base value would pass. No reset uses `latest`.
- Any harm to a disk during a retry excuses counting that increment twice.
- A mirror's lower bound has no deletes, so a deleted record that returns after a move can pass M2 until the next rest.
- Resets are judged only at rest, and each clears that bound. So needless resets amid faults would pass.
