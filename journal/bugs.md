# Bugs, and what found them

| what was wrong | found by | the fix |
|---|---|---|
| A live stream never started while the monotonic clock was negative | the simulator, whose clocks start anywhere | no time is assumed to be after zero |
| After a full disk, a replica that got no further write believed it full for ever, and refused every snapshot | the simulator: no convergence | it measures the room twice a second while full |
