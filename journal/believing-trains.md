# A depot believes a train only about itself

## The problem

A stolen train could make a depot answer wrongly in three ways. It could show a real signed map to a depot that was cut off, and send other contents under its tags ([S1](bugs/S1-forged-snapshot-erases-unsent-writes.md)). It could answer a roll call for another train (N362). And it could free a neighbour's write from those that it followed (N363).

## The options

| option | outcome |
|---|---|
| Depots sign the contents of blocks. | It closes most cases among neighbours too, for about 300 lines, a new format and 0.7 ms for each 300 KB from a train. We did not build it. |
| A depot never takes others' writes from a train without `--trust`. | It ends automatic refills, and broke at least 15 tests in a trial. |
| A depot takes them only when no other depot can have them. | We chose this. |

## The rules

1. A signed map still shows after 3 s that writes exist, which is all that the check of removals needs. So a train's own writes are parked and confirmed as before. The carried writes are taken only when the map is 20 s old and every depot has been in reach for 20 s. The first covers a depot that has yet to notice its cut, and the second a depot that has just returned and has yet to announce its backlog.
2. The entries and answers of a train that lists a depot come only from that train or from a depot. A restoring depot believes a whole roster only when every depot is in reach and none is level. With an empty roster "every depot" would mean none, so a listed address at which it knows of nobody counts as a depot out of reach. A depot that left out part of a roster, and later finds that it needs it, ends that link so that the roster comes again. Keeping what it left out would cost a roster for each train.
3. A depot ignores needs that a carrier has lowered.

The rules apply only under TLS, since a thief could otherwise take any name.

## What it costs

`DeadDepotTest` kills one of four depots while only its trains have its last writes. On three seeds, the slowest write of those trains was confirmed by another depot after 1.2, 1.3 and 1.2 s, and the other depots' trains were `current` at every sample. One run of that script with 60 depots and nine trains, for 10 s after the death, gave 1.6 s, and the six bystanding trains stayed `current`.

A dead depot's last writes, and the later writes of the trains that carry them, stay hidden until it is back or retired. That is the real price, and the status names the depot. If depots signed the parcels of their own unsettled writes, as trains do for neighbours, most of that wait would go. It is the first thing to try.

At first the 20 s also applied when no depot was bootstrapped. Random fleet 453897116768 on 88d1fb71 wiped all five depots of a ring, and missed the minute by 5 s, because the refill then goes round as one snapshot after another. Such a depot now waits 3 s once all are in reach. We undid that for a while, since `--revocations --seed 25` failed with it. That was a wrong guess: the change had only moved the seed's schedule onto [another bug](failing-seeds.md).

We expected a second `accept-loss` on the depot to free a carried parcel. It waits for the carrier to be heard, and the carrier's stream waits at that very write. The way out is `accept-loss --trust`, which both ends' status already names.

Eleven scripted cases expected the old trust. Six expected delivery to a depot while another was away, and now retire that one first. Three expected N90's single command. Two more, and three set-ups, added a member while a depot was down, and now give `--new-name`.

## What is left

Neighbours believe each other. A train is believed when no depot has the writes or the roster. By reading, it is also believed while a distant depot has the writes and one in between is still catching up. A train that stops listing depots must be retired once, since depots no longer take its entry from its neighbours.
