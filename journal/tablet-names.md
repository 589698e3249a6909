# Naming what a tablet displayed, field by field

## The problem

Model testers found 27 bugs in the offline tablet of 0.5.0. In twelve, an edit erased what its user never saw, or a delete left the queue as delivered and removed nothing. They had four causes:

1. The tablet named all of a record's tags, and took some out by guesswork. A line had one list for all fields, and an update had none.
2. A replica ignores a tag that it does not show, and the tablet guessed from `here` and `behind` whether it did.
3. An edit's tags were lost or confused: by a purge, a release, or a history's entries.
4. One stuck edit, file or tab held what all the others needed.

## Options

| option | result |
|---|---|
| Send one opaque context, such as the checkpoint, and let the replica work out what was seen. | A replica keeps no old versions. If the user saw A with the conflict B, and C has since replaced A, it takes B for the shown value. A context also covers what a pending edit hid. In a model it erased unseen values in 543 of 5,000 runs without faults. |
| Names by field, without counts. | Of 10,000 random histories, over 600 lost increments, since a total has only its last increment's tag. |
| **Names by field, with counts** (chosen). | Of the same histories, 9,117 ended as on a real train, 831 showed two sums, and 52 differed by an empty array or record. The model held in 20,000 runs. |

## The design

A version's `basis` has, for each field that needs it, the tags and the own edits that it shows, and the tags of its conflicts. A pending set makes that edit the field's only name, so a hidden value is never named. `Naming` turns edits into tags when the line is made. An edit that was refused, discarded or sent early passes its own names on, and a released one is named under all its tags.

The line has `replaces_in`, and the log and the links do not change. `SeenIncrements` adds up the counts, and cancels a total only if they match. `/v1/deliveries` says `shown` and `given_up`, and a removal's line has `if_shown`, so the write itself checks again.

## A fleet in mid-upgrade

An old tablet sends a bare `replaces`, whose meaning has not changed. A new tablet sees from `takes_replaces_in` that a replica is old, and `older-replicas.ts` then makes the lines that 0.5.0 would have made, from the better names. We considered holding back what such a replica cannot be told exactly, which is every `$pull`. That would stop those records for as long as the fleet is not upgraded, so N955, N959 and N977 remain at an old replica.

A tablet may ask a new replica and then reach an old one with its lines. A model tester found that the old one's 400 was taken for the edit's refusal. The tablet now knows that answer by its text, which can no longer change, and queues the edit again.

`older-edits.ts` reads a stored queue. A stored pull named no edits, because it removed whatever the replica showed, so it now names all the record's earlier edits. The database's version rose to 2, since an old tab would misread the new edits. The old tab then keeps its lock, and the new one takes it as from a frozen tab.

## What failed, and our wrong guesses

- We kept the stored `sum` of a sent increment for as long as the copy might lack it. The model test's first run lost an increment: after a resync the old sum was on the screen, over a copy whose newer total was named. A sum now carries its own names, and goes once the increment has a tag, because the copy's tags then say whether it is included.
- The prototype removed a doubt with the next edit that named it, which would leave one wrong sum in place of two. A doubt now stays for as long as its total.
- The design left an unchanged file reference out of every put. A put that undoes a delete would then lose its photo in silence, so the reference is left out only after a 403.
- The design had a leader resign on `freeze`, and a visible tab take a silent leader's lock. The second covers the first, so there is only a roll call.

## The test

`offline-model.test.ts` makes 300 edits on two tablets with two tabs each, among moves, tunnels, lost requests and answers, reloads, resyncs and a wiped train. Its oracle knows only what was on each screen. It allows two sums after an unseen increment, a conflict after the five seconds, and a released edit's duplicate.

## Costs

A sync with `tags` lists the tags of a counter or a set twice. A question about deliveries takes one more call for each 2,000 tags. A removal whose value was lost with another train's disk waits until the tablet meets that train or a depot.

## What is left

- After `accept-loss --without`, a train gives up its own missing writes although the absent member may bring them back. A delete of such a write goes at once and removes nothing.
- While a `$pull` is pending, it hides a new addition of the same member. A delete or a set that is made in that time names that addition too.
- A tab that is frozen during the few milliseconds of a change to the store holds up the other tabs until it thaws.
- A new value that goes after five seconds leaves the value that it should have replaced as a conflict. An outside checker with no allowance for that reported such a value in two of its first ten runs. One was a `resolve`, which now waits as a removal does.
