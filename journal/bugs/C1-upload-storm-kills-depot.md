# C1. The brief's own storm puts a depot in a crash loop

Status: open

Scripts: `upload-storm-kills-depot`, `full-depot-dies-of-uploads`

## How it showed

The brief's own storm puts a depot in a crash loop. `upload-storm-kills-depot`, `full-depot-dies-of-uploads`
700 trains with 4 MB each: 41 deaths in 240 s, and 3 trains finished. `Inbound.consider` takes every upload at once. It needs one share of the heap for all incoming bytes.
Traps: not reading a socket hides its heartbeats, and a fixed number of slots brings C3.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
