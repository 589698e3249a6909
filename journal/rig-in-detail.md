# The rig, in detail

These passages were shortened or left out when [the manual's page](../docs/rig.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases.

## Where the time goes

The rig asks each returning train for its status twice a second, until it is current. The report's `time_spent` gives the seconds by which half, nine tenths and all of the trains had linked, delivered their own writes, taken their backlog and become current.
It also splits the mean return into stages, for the quickest nine tenths, for the slowest tenth, and for the last few trains. Beside the stages stand the train's CPU time, its threads' waits for a core, and how busy its machine was.

## On many machines

Each host of `storm.rig` needs at least 12 GB free in `--data`. A store compacts more often as its disk fills, so give it twice that.

## Extreme records and floods of requests

`bin/tideline rig extremes --seeds 20` takes two replicas with small heaps through an outage, a crash and a snapshot. Meanwhile it writes extreme loads, such as a record larger than the heap, and checks every answer given to slow clients. A replica also fails if its memory passes its heap by 640 MB. `--launcher` tests another build.

`bin/tideline rig flood --heap 448` stretches every input in the OpenAPI file, and sends it from up to 4,000 misbehaving clients. An honest client's writes must still be saved within 20 s, and no answer may be a 500. To have a new selector operator tried, add it to the query example in that file.
