# L16. "Replacing a depot", done word for word, loses its last writes

Status: mended

Scripts: `replaced-depot-loses-its-last-writes`

## How it showed

"Replacing a depot", done word for word, loses its last writes, in 10 of 18 tries, with no fault at all. `replaced-depot-loses-its-last-writes`
Its own clients write after `--until-synced` has passed, and `Replica.stop` drops the links at once, so rule 6 does not mend it. On a clean stop, close HTTP, hand the last writes over, and say what is left.
"Replicas that differ" and "Going back" have the same gap. Trap: a train in a tunnel must still stop promptly.

## Cause

A stop dropped the links at once.

## Mend

A clean stop closes the port for clients, turns trains away if another depot is known, and waits up to 15 s until that depot has all that it holds. It does not wait if no such peer is answering. It logs `handed over` or `not handed over`, and the runbook now says to look for that before any wipe. The exit code is 0 either way.

## Test

`RunbookIT` replaces a depot and a train, goes back by way of a backup, and retires a train and a depot, while every replica's clients write. With the handover switched off it lost confirmed writes, and two cases of `HandoverTest` failed. The runbook's other procedures wipe no disk, and are not in it. The script passes.

## Attack

Its script passed. The mend had a new fault: while a depot handed over, its trains linked to it and were dropped again and again, so that failing over took 12 to 16 s. That was mended, and a recheck with real processes took 0.8 s.

A later attack: A train, a train with a neighbour, one on a slow link, a lone depot and a hub were each stopped four times under load, by SIGTERM, SIGINT or SIGHUP, and wiped after `handed over`. None of some 180,000 confirmed writes was lost. The script passes with `control`.

## Cost

A stop takes a round trip longer, and up to 15 s beside a peer that is slow or full.
