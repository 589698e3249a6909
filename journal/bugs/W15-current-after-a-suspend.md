# W15. After a suspend, `current` for 8 s, "as of 1 s ago"

Status: mended

Scripts: `current-after-a-suspend`

## How it showed

After a suspend, `current` for 8 s, "as of 1 s ago". `current-after-a-suspend`. The monotonic clock stands still in sleep.

## Cause

Silence was timed by the monotonic clock alone.

## Mend

`SleepDetector` notices when the wall clock has gained 2 s on it. Every reader then takes the links for silent at once, and the next tick ends them.

## Test

`OfflineTest.aTrainThatWakesOutOfReach…` failed with the detector switched off. The script passes in both modes.

## Attack

Only read, and its script was rerun and passed. Nothing was found.

A later attack: A hub and its train were suspended together for 20 s, and woken in both orders, cut off from the other depot. Both said `offline` at once, and reads with `wait_for=current` that had been sent meanwhile got 503. Nothing was found.

## Cost

A wall clock that is set forward by 2 s or more ends that replica's links once. One more reading of the clocks for each answer. A freeze in which both clocks stand still is not noticed.
