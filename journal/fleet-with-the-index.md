# The fleet of 2,400 with the index of key ranges, and with cheaper live streams

## The questions for many machines

[The last runs](fleet-with-scopes.md) left two limits, and one machine can show neither at the customer's size.

1. The scoped storm was bound by its depots' filtering. With the index of key ranges, is it bound by the trains' links? [`storm-scoped.rig`](../scenarios/storm-scoped.rig) gets the same 100 machines of 8 cores.
2. In the full storm, a machine's connected trains cost more than its returning ones. How much of their saving shows in [`storm.rig`](../scenarios/storm.rig), on the same 149 machines?
