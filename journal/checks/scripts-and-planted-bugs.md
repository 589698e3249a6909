# The scripts of the C and F bugs, and the planted bugs

Both ran once, at 6addf5b2, which is before that day's other fixes. Neither was repeated on later code.

**Scripts:** 50 of 53 passed.

| bug | result |
|---|---|
| C10, with 3.4 million clocks | **Failed:** the depot did not start within 300 s, where 2329f324 did. Replaying the log looked up a clock's depth at every comparison, and the start now also makes parcels of the log that the script plants. The depth is now kept beside the clock, and the mode that had failed then passed. The start is still slower than it was. |
| F2 | **Failed,** as the design says that it will: a wiped train under its old name waits for a depot that is switched off. |
| F4 | **Missed its case,** since the new depot waits for the absent train's answer. |

**Planted bugs:** the named check failed for 45 of 45. There was no control run, and about one fresh seed in 270 failed on that commit with nothing planted. So a bug that took hundreds of seeds may have been caught by chance.
