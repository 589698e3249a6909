# The fleet of 2,400 with scopes, and with a cheaper backlog

## The questions for many machines

[The last run](storm-after-the-collapse.md) was bound by the trains' cores. There are two answers to that, and one machine can run neither at the customer's size.

1. Does a fleet of 60 depots and 2,340 scoped trains keep its promises, and how long does its storm take? An earlier design of scopes passed every small test and collapsed at this size, because its parcels flooded the depots. Scoped trains are light, so [`storm-scoped.rig`](../scenarios/storm-scoped.rig) gets 100 machines of 8 cores.
2. How much of a full train's saving on one machine shows in [`storm.rig`](../scenarios/storm.rig), on the same 149 machines as before?
