# Ranking a write that cannot read its record

## The problem

A write must outrank what its replica had shown of its record. A damaged replica cannot read that, and neither can a train that writes outside its scope. While no stamp is ahead, it outranks the highest stamp that it has seen.
After one write from a clock that is years ahead, neither choice is right. A low rank loses to what the write followed, and a high one hides later writes in every record. Scoped trains had first one fault and then the other, and two recorded histories found the second. Damaged replicas held their writes back until the refill ended.

## Options

Only the last was built. The others were judged by reading, and the first five would have needed no copy.

| option | why it lost |
|---|---|
| The admitting replica lowers or removes the value from ahead. | A `latest` value has made some replicas drop what it hides, and others not yet. If it stopped hiding, they would differ. |
| That value stops hiding just the blind write. | The order is then a cycle: the value hides a third write, which hides the blind one. The result depends on which two meet first. |
| The write carries two ranks, and the merge rules choose by the record. | Any part of a record must be reducible alone, so the write could never be dropped. |
| The admitting replica changes the rank under the same tag. | Two depots may choose differently, and a map cannot ask for the second choice. |
| Depots tell scoped trains which records have such stamps. | A wrong clock may write millions of records, and a grant forbids naming them. |
| **The write keeps its own time, and whoever admits it adds a raised copy where the record needs one.** | Chosen (`BlindRank`, `RaisedCopies`). Copies name their [origin](twins.md), so two replicas' copies are one value. |

Admission reads the record anyway, and now looks it up once for each write where it did so two or three times. Unstamped parcels are gone, with their flag and their delay.

A damaged replica also names the original write while a stamp is ahead. After `accept-loss` that write stands by itself, and a delete of it must reach a copy that a depot makes later. A scoped train does not, since tombstones of origins are never reclaimed.

Until the feature level has risen, copies have no origin. Each blind writer's copies then get a clock of their own, so that one writer's value does not overwrite another's.

## A value that comes back after `accept-loss`

The late pass raised only blind writes, from their outlines, and only until they were reclaimed. An ordinary write that followed the loss was dropped for the returning value, or for the raised copy.

| option | why it lost |
|---|---|
| Rank every write high from the loss onwards. | That is the first fault again, for years. |
| Keep every later write in the outlines, or in the outbox. | Most losses are real, so that never ends. |
| Read the later writes from the log. | The value may come after the log has been cut, or by snapshot. |
| **Save the replica's own standing values just before the given-up writes are merged in.** | Chosen (`ExposedValues`). Until then the store itself has them, for any length of time, and has dropped the deleted ones. |

A delta names its records. A snapshot does not, so the replica reads its whole store first, while clients go on writing. That happens only if a stamp was ahead at the loss, and the loss proves wrong. Its time was not measured.

## Stamps that are seconds ahead

Every replica followed a stamp that was under a minute ahead, and counted on from it. We had said that substamps there would be on nearly every write. That was wrong: only a record that the fast clock has just written gets one. The real cost is that each write reads its record while such a stamp is ahead.

The threshold is now one second. At zero, a depot would read for every write in a fleet whose clocks are all sound. Following the highest stamp had also helped a clock that is up to 30 s slow. So a slow replica still follows it, as far as the time that its depot goes by.

## A deleted value from ahead

A `keep` delete leaves no version, so the record forgot the stamp. If the delete's rank has a substamp, the store now keeps that rank in the field name of one more tombstone. The log's bytes do not change, and the tombstone is reclaimed like any other. A replica that knows its own clock to be fast gives its deletes a substamp of 0 for that purpose.

This moves an error more than it removes one. The next write now beats an earlier one that had followed the stamp, as it should. But it also beats a later one that had never seen the stamp, as it would if the value still stood. No single rank is right for both.

## Wrong guesses

- A writer's earlier copies were first added to its needs as the head of their clock. A head implies its clock's parents, so the depot's own concurrent writes counted as seen. A test with power cuts caught it.
- Sending a freed parcel ahead of the stream made a copy that outlived a delete, until the original was named too.
- `RecordProbe` had always dropped a write's byline. With origins on blind writes, 3 of 48 runs with damage reported a false fork.
- The set-aside tables were still consulted only for stamps a minute ahead, after the threshold had fallen. `StoreFaultTest` caught it.
