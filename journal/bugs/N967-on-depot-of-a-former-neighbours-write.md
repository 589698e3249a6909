# N967. on_depot is true of a former neighbour's write that no depot has

Status: mended

Found by: a model tester, on real processes of df9984c0.

## How it showed

A train that was restarted without `--neighbour` said so, and a tablet there would have dropped the edit from its queue.

## Cause

A train without neighbours took all other writers' writes in its log to have come from depots.

## Mend

A write that was unsettled at the start counts only once it has settled, or a depot's map has shown it. Doubting the whole log would have denied old writes on every train that restarts in a tunnel. `WithdrawnWordTest` fails without it.
