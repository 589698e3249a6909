# N961. After a lost answer, a tablet takes a history entry's tag for its own

Status: mended

Found by: a model that reviewed the design, and confirmed by a model tester, on df9984c0.

## How it showed

In a collection with history, the answer to a tablet's put was lost. The tablet asked `POST /v1/deliveries`, and got two tags for its one line. Its next delete named the first, which was the entry's, so it got 200 and the record stayed. Likewise, the retry of a batch that mixed collections with and without history got wrong tags if the rules had changed meanwhile.

## Cause

Entries are extra edits in the request's commit, and the idempotency record kept all the commit's tags. Each reader had to take the entries out again, by guessing from the present rules, and the question about a key did not.

## Mend

`EntryPlaces` says which lines had an entry. It is kept in the text of the idempotency record, and is the only code that turns a commit's tags or a failed condition's place into the client's. For a record of 0.5.0 the places are counted, or read from the log. `OwnKeysTest` changes the rules, restarts and upgrades between a batch and the questions about it.

| option | result |
|---|---|
| Keep only the request's own ticks in the record. | A batch with history then has a run for each line. One of 10,000 lines takes 400 KB of the 4 MB for keys, so eleven such batches would push out every other client's key. |
| Give a run a stride. | The record's layout is on the wire, and a depot of 0.5.0 could not read it. |
| Keep the places in the record's text (chosen). | It costs 2 bytes if every line has an entry, and at most 1.7 KB for 10,000 mixed lines. No format changes. |

A replica of 0.5.0 still lists the entries. So a tablet takes no list of the wrong length, and repeats the request, whose answer has the right tags. The test is in `offline-upgrade.test.ts`.

## What is left

If a key of 0.5.0 is asked about after the log has dropped its writes, its fate is `unknown`. The retry of such a batch gets 500 if only some of its lines had entries.
