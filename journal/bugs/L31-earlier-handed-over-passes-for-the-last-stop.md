# L31. An earlier stop's `handed over` passes for the last

Status: mended

Found by: a tester who followed up the leads of the tester of the operator's tools.

Scripts: none

## How it showed

A train had been restarted earlier. `--until-synced` passed, its link dropped, it confirmed one more write, and it crashed. The runbook's test before a wipe passed, and the wipe lost that write.

## Cause

The runbook looked for `handed over` in the log's last 50 lines. A replica that has crashed logs nothing when it is stopped, so the earlier stop's line was still among them.

## Mend

The operator now follows the log from just before the stop, and wipes only if the line appears there.

## Test

`RunbookIT.aTrainThatHasCrashedSinceAnEarlierStop…` takes the `journalctl` command from the runbook, reads as much of a real train's log as that would show, and wipes the train if it passes. With the old command confirmed writes are lost, and the test fails.
The other tests that follow the runbook always read the log the new way, which is why they missed this.
The tester's script has the old wording built in, so it was not run again. There is no journald where the tests run, so they do not run the command itself.

## Attack

A tester followed the new rule after a crash and a restart: cut off, linked, with a damaged log, and on a depot. It held. They too read the process's own log, and not journald.
Another made 54 stops under load with a real journald and `journalctl -f -n 0`, among resets, black holes and crashes, 12 of them against depots of 0.1.0. The line appeared 15 times, and those folders were wiped. None of 33,863 confirmed writes was lost, and no crash showed a line. No systemd unit was run.

## Cost

None.
