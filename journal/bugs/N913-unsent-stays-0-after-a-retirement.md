# N913. unsent_writes stays 0 when the only other copy is retired

Status: mended

Found by: a model tester, on real processes of df9984c0.

## How it showed

A fleet's only depot said `unsent_writes: 0` after its only train had been retired and wiped, also after a restart.

## Cause

A depot took a confirmation back only when its giver linked again without the writes.

## Mend

`Retirements` treats a retired member as one that has come back empty. What nobody else has confirmed is unsent again. At a start it does the same for a saved confirmer that is retired. It reads only the roster's changes. `WithdrawnWordTest` fails without it.

## What is left

After a restart a depot may not know who confirmed its writes. Any retirement then makes them unsent until a peer that holds them is linked, which errs on the safe side.
