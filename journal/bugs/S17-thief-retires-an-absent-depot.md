# S17. A thief's retirement of an absent depot outlasts its revocation

Status: mended

Scripts: `thief-retires-an-absent-depot`

## How it showed

In an attack on the mends of W4 and W7. A stolen train called itself a depot, and reported that a depot which was only cut off had been retired.
After the revocation and a restart, the other depot and its train said `current`, and 404 for what the absent one held.

## Cause

Those mends let a retirement decide who is waited for. But a retirement is one line in a report on the fleet, which is saved and passed on with nothing to say who first told of it. A depot also forgot a retired fellow for good.

## Mend

A depot notes which names it was told were retired by each caller that is not among its own `--peer`s (`CallersRetirements`). Once that certificate is revoked, it reports those names as merely gone, which is later news and so counts everywhere.
A retired fellow is set aside, and no longer forgotten.

A replica that was waiting for particular writes of that depot's, and was let off, does not wait for them again. No fix is possible there while writes are unsigned: the thief could end the same wait by forging those writes.

## Test

Three cases of `ForgedRetirementTest` failed without the mend, and the fourth guards honest retirements. The script passes.

## Attack

With real processes, a thief hid its retirement behind another of its reports until the revocation was over. That is mended, and has a case of its own in the test, which failed first.

A later attack: The first mend was got round by hiding the retirement behind the thief's own live report until the revocation. That was mended and rechecked. By reading, a forged report in the name of a depot that is not directly linked, with the highest sequence, stayed until that depot restarted: see [S24](S24-thiefs-leavings-outlast-its-revocation.md).

A tester asked whether revoking an honest depot undoes retirements. It does, as the cost below says: a hub then says `offline` until they are made again, which is only a wait. What the hub had retired itself stayed retired, though the revoked spoke had heard of it and restarted (`soDoesWhatAHubRetiredItself…`).
By reading, one that reached it from a third depot by way of the revoked one is undone too. The runbook now says to look.

## Cost

If an honest depot that another does not list as a peer is revoked, what was retired there is listed again, and must be retired again. The file `log/fleet` has a list more at its end, which earlier releases ignore.
