# N600. A new authority voids the signed maps that trains carry

Status: mended

Found by: a model that tested 7becd0a9, on real processes.

## How it showed

The authority was replaced as the manual says, with every writer alive. An only depot on a new disk then had 0 of 30 records after 70 s, and in another run a neighbour got 0 of 40. Both logged `nobody has signed for`. Each ran once, and both controls passed.

## Cause

A train counted a map that was signed under the old authority as cover. So it never asked a depot for a new one, and dropped a new one from a neighbour as saying nothing new. An idle depot also went on giving trains the last map that it had signed with its old key.

## Fix

`CarriedSignatures` now leaves out the lapsed maps when it decides what to ask for and what to keep. It deletes them only once others cover their writes, since the old authority may be put back. `DepotsSignedMap` signs again when its map has lapsed.

## Test

`NewAuthorityTest` has a case for each of the three, and all fail without the fix. The finder's script failed on 7becd0a9, and passes in both its modes with the fix.

## Cost

Each train asks its depot for one more signed map after the change. That takes up to ten seconds of a link, once the old authority has left the train's `tls` folder. Until then the train still cannot prove those writes, which belongs to [N341](N341-signatures-are-lost-with-the-outbox.md).
