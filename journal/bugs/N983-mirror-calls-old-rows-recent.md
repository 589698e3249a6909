# N983. The mirror succeeds with a cut-off depot's old rows

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

With its first depot cut off and its second current, `mirror postgres --once` exited with 0, and lacked a change of severity. `as_of` was later than that change.

## Cause

A single run ended at the first checkpoint, whatever the replica's state, and `as_of` was the time of the call.

## Mend

A single run asks each replica with `wait_for=current`, for 30 s, and exits with 4 if none is. `as_of` advances only with a checkpoint that says `current`, and a reset clears it. `PostgresMirrorIT.aSingleRunSkipsACutOffReplicaAndALiveOneDoesNotCallItsRowsRecent` shows both.

Our first plan was to commit the cut-off depot's rows and then go on to the next. That fails: the checkpoint then names writes that only the cut-off depot has, so every other replica answers 503.

It costs 30 s for each cut-off replica in the list. In a fleet of two depots, `as_of` stands still while either is down, since the other is `offline`.

The test that kills everything at random used `as_of` to wait for the last depot, which is then `offline`. It now waits for a record that it writes there after the kill, and compares the same tables.
