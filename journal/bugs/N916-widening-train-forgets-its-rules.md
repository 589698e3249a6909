# N916. A train that widens its scope forgets all rules

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A train was restarted with one more range. While it fetched its new scope, it answered 200 to deletes and to an invalid put of records in an append-only collection. They were then gone or overwritten on every replica, and their history showed nothing. A train that had lost its log and store did the same.

## Cause

The store had the only copy of the rules, and widening empties it. `RuleDirectory` took an empty store for a fleet without rules.

## Mend

The replica keeps a copy of the rules in the file `rules`. While it is restoring, each rule there stays in force until the store holds that rule's write, and then the store decides. If that file is damaged too, every write gets 503 until the store has caught up. `UnheldRecordsTest` has four columns for this, and checks that a rule which is dropped later does not linger. [The decision](../not-held-is-not-absent.md) has the options.

The file is written when a rule changes, within a second or before the first write that obeys it. An ordinary write pays nothing more. A patch under a schema, and any write to an append-only collection, now gets 503 for as long as the refill lasts, as the manual already said.

## What is left

A new disk has never had the rules, and neither has the file of a train that is upgraded in the middle of a refill. Those take an anonymous token's writes unchecked, as a train in a tunnel does with a rule that has yet to reach it.
