# N92. A train on an old disk sends its depot a write that the depot holds

Status: mended

Found by: a model that read a failing random simulation.

Scripts: none

## How it showed

In `--damage` seed 340981718240 on c6d189cb, a verdict counted 107 missing writes where 106 were.

## Cause

A train that has only its own writes to give asks its depot only about its own unknown clocks. While it waited for the answer, it logged another writer's write, which the depot's map covered under a clock that the train had not asked about.

## Mend

A request may have only one inquiry, so the train ends the stream and the depot asks again. Always asking about every clock was tried first, and failed `UnknownClocksTest`, which bounds what a replaced train fetches.

## Test

`LateWritesVerdictTest`.

## Cost

One more request in that case.
