# C10. In an old fleet, a replaced train that writes before it links never catches up

Status: mended

Scripts: `wiped-train-drowns-in-lineage`, `replaced-train-never-links-to-an-old-fleet`

## How it showed

In an old fleet, a replaced train that writes before it links never catches up, and stalls its depot. `wiped-train-drowns-in-lineage` (also `flapping`), `replaced-train-never-links-to-an-old-fleet`
This is the brief's third failure. `Outbound.doubtfulHeads` asks for the whole lineage, and `Inbound.answer` queues it all at once, from the start each time. Ask for less, and put it under a window.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

A replica that has only its own writes to give asks only about its own clocks. And whoever is asked, by any release, tells at most 10,000 clocks, the asker's own first, in one message. The answer only spares duplicates, so a part is safe.
The asker keeps the answer only while the link lasts ([S20](S20-tangled-lineage-hangs-the-fleet.md)).

## Test

`UnknownClocksTest.aReplacedTrain…` fails at 0b2edc2. `wiped-train-drowns-in-lineage` passes (current in 33 s).
After the mend of S20, its mode `flapping` passed again (current after 28 s, with 24 MB sent), and so did `replaced-train-never-links-to-an-old-fleet`.

## Attack

`wiped-train-drowns-in-lineage flapping` and `replaced-train-never-links-to-an-old-fleet` pass (current after 29 s and 51 s). Otherwise only read, and nothing found.

## Cost

A source that is more than 10,000 restarts behind its peer in the middle of a link may send it writes that it has.

## It came back as a slow start

At d8a37b6d the script's depot, with 3.4 million clocks in its log, did not start within 300 s. `CausalContext` looked up two depths in the lineage for each comparison in its queues. Each entry now carries its depth, and the script's mode `wrote` passes on a busy machine, where the start took under three minutes. The rest of that time is spread over several passes through the outbox.

No test in CI guards this. One that compared CPU times was too noisy to tell the two builds apart.
