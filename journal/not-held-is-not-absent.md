# "Not held" is not "absent"

A store shows a record that it lacks just as it shows one that does not exist. A replica lacks records outside its scope, in ranges that it has yet to fetch, and while it is restoring. Each caller had to remember to ask, and a write was judged in three places that knew different cases. Testers found six bugs in the gaps: [N908](bugs/N908-delete-by-tag-on-a-new-disk-is-undone.md), [N916](bugs/N916-widening-train-forgets-its-rules.md), [N917](bugs/N917-bad-block-turns-the-rules-off.md), [N918](bugs/N918-scoped-train-rewrites-an-append-only-record.md), [N920](bugs/N920-restoring-replica-denies-a-file.md) and [N922](bugs/N922-widened-train-refuses-queries-of-its-kept-ranges.md).

## One owner for each question

| question | owner |
|---|---|
| What can the store say about this record? | `Holdings.knowledgeOf`, which gives one of five values. |
| Does this edit need more than that? | `RecordNeeds`, once for each request, just before its rules and its commit. |
| May a read say that something does not exist? | `PartialAnswers.absence`. |
| Which rules apply? | `RuleDirectory`, which no longer takes a store without rules for a fleet without them. |

`UnheldRecordsTest` is the product as a table: 37 kinds of request against ten states of a train's store. After the tunnel it checks that every append-only record has its first values, and that every saved write has its history entry. All ten columns failed before the change.

## Options

| question | chosen | rejected, and why |
|---|---|---|
| Where to ask | Before the commit, in the server. | A third result of `View.find` would reach every reader, but the store does not know whether it is restoring, and merging must work on partial records anyway. |
| Rules while the store is empty | A copy in a file, of which each rule holds until the store has its write. | Refusing all writes would stop a train for a whole tunnel. Carrying the rules over in memory helps only a widening, and not a crash during it. |
| When the copy gives way | Rule by rule, and wholly once restoring ends. | Using the store as soon as it has any rule would bring back an old version on the way, since a refill replays them in order. Waiting only for the rule's write would never end if that write's loss is accepted. |
| A put to an append-only record that a restoring replica lacks | It is saved, and replaces nothing, as in a tunnel. After damage it gets 503, since a blind write cannot promise that. | Refusing would stop a crew on a restored disk from signing anything. |

## What remains

A disk that has never had the rules takes an anonymous token's writes unchecked, so a `latest` write there can replace an append-only record. Refusing those would stop every sensor of a new train until its first link. Users' tokens are refused in that state.
