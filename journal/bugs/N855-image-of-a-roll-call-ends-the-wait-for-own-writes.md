# N855. A depot that is rolled back into a roll call stops waiting for its own writes

Status: partly mended

Found by: CI's fixed seed `--files 21` on c00c38e7, which other changes had made unfold differently. Files play no part. We did not check whether release 0.4.0 has it.

## How it showed

A depot said `current` without two writes of its own, which it knew that a train held. That train had moved to another depot 12 ms before.

## Cause

The depot had been rolled back to an image from the middle of a roll call. It went on with that call, which ended without those writes. Only its target for them then kept it `restoring`. Such a target ends with the link if the train has made a later edition of its entry, and the train had made one while it was linked.

## Mend

A depot now keeps such a target's date up to that of the linked train's entry, as trains already did for their neighbours. `ImageOfARollCallTest` fails without that.

## What is left

By reading, the wait still ends if the train makes another edition after it has left, and before any depot has those writes. The depot then answers without them until they arrive, as [any old image can](W16-old-disk-answers-with-replaced-values.md). A new roll call at each start would close that, but would ask every train again after each restart.

The wait can also last too long. In `--seed 58623767974` on c194340f, after several reverts of both depots, one stays `restoring` for its own writes at a train that is linked only to the other. That seed passes on df9984c0, where it may unfold differently, so this mend may be the cause.
