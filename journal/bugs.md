# Bugs, and what found them

| what was wrong | found by | the fix |
|---|---|---|
| A live stream never started while the monotonic clock was negative | the simulator, whose clocks start anywhere | no time is assumed to be after zero |
