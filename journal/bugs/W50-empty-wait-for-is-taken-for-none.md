# W50. An empty `wait_for` is taken for none

Status: mended

Found by: a tester of the clients and the API, as a lead.

Scripts: none

## How it showed

A script that reads with `?wait_for=$TAG`, where the variable is empty, gets an answer at once, which may be 404 for the write that it meant to wait for. A write with `?wait_for=` gets the 200 that would say that a peer has it.

## Cause

Any parameter that is given empty counts as left out.

## Mend

An empty `wait_for` gets 400, and nothing is saved. The other parameters are as they were.

## Test

Two cases of `BadInputTest`, which got 200 and 404 without the mend.

## Attack

A tester sent 14 forms of a blank `wait_for`, and each got 400. The command line refuses one too.

## Cost

A client that sends an empty `wait_for` to mean none must leave it out. Ours never send one of their own accord.
