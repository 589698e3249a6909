# N600. A new authority voids the signed maps that trains carry

Status: open

Found by: a model that tested 7becd0a9, on real processes.

## How it showed

The authority was replaced as the manual says, with every writer alive. An only depot on a new disk then had 0 of 30 records after 70 s, and in another run a neighbour got 0 of 40. Both logged `nobody has signed for`. Each ran once, and both controls passed.

## Cause

By reading, `CarriedSignatures.review` counts a map that the old authority signed as cover, so the train never asks for a new one. `DepotsSignedMap.through` also keeps an edition across a change of key.

## Test

None runs in CI. The finder's script is kept as [a patch](../attempts/N600-N601-N612-scripts.patch).
