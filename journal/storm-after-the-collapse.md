# The storm of 2,400, after the collapse

## The problem

Release 0.4.0 collapses in [`storm.rig`](../scenarios/storm.rig). All 60 depots left `current` within 8 s of the first write, and none of the 700 returning trains ever became current. No test had 60 depots.

## The question for many machines

One machine of 32 cores can simulate the 60 depots' control plane, but it cannot run 2,400 processes at 30,000 writes a second. So two things need the whole fleet:

1. Does the fleet keep every promise with the fixes, on machines that are unevenly slow?
2. Where does a returning train's time go: to its link, its own cores, its depot's cores, or to waiting for others?

The scenario needs half a core for each replica, which is 149 machines of 8 cores. That is also what the earlier runs had, so the figures can be compared.
