# N937. A passing read error makes a depot call its only copy sent

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A depot that was cut off took a photo with `wait_for=peer`. One read failed as the scrub passed. The upload then got 200 and `unsent_files` fell to 0, while no other disk had a byte of it.

## Cause

One refused read renamed the copy from `.unsent` to `.damaged`, which forgets what it was. The survey found every chunk sound, a depot called every repaired copy `.kept`, and kept means delivered.

## Mend

A repaired copy is now unsent on depots too, so it is delivered again. That costs one question to another depot for each repair. A suffix for each earlier kind would have saved that question, but 0.5.0 would not find such a copy. A refused read is also no longer damage at once: see [stored files and bad disks](../stored-files-and-bad-disks.md).

Test: `FileDamageTest.aDepotsOnlyCopyIsServedAndDeliveredIfItsContentsSurviveAndIsNotCalledSentBefore`.
