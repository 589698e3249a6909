# The evening, full and scoped

## The questions for many machines

In the evening, 39 trains return to one depot within ten minutes, after one to nine hours. That has not been run since the store gained packed runs, and never with today's scopes. An earlier design of scopes broke promise 4 in it. One machine has no room for 41 stores of real size.

1. Does [`evening-real-data.rig`](../scenarios/evening-real-data.rig) keep every promise with full trains, and is its p99 within 75 s?
2. Does it with 5% scopes, and is its p99 within 10 s?

A full train needs a disk of its own, so each gets a machine of four cores. Scoped trains come 15 s apart and are small, so four share such a machine. The scenario first passed on one machine, with three trains and a hundredth of the writes.
