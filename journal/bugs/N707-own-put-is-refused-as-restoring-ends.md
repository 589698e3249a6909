# N707. A replica refuses to read back its own put as it stops restoring

Status: mended

Found by: a model that tested 7f750409, on real processes.

## How it showed

Clients read a record that had been put on a restoring train. They got 200 before and after the end of restoring, and 503 in between.

## Cause

There were two. The puts were forgotten as soon as nothing was missing, but the state changes only once the metadata has been saved. And a read took the state first and looked for its put later, when restoring might have ended.

## Mend

The period of restoring now keeps its id until the state changes, and a read looks for its put before it takes the state.

## Test

`RestoringSpellTest` covers the first cause. The second is a race between threads, which only the finder's script tries. It passes.
