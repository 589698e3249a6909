# A new disk refuses keys that may be retries

## The problem

A client retries a write with its `Idempotency-Key`, and the replica's disk has been replaced in between. If the key had not come back from a peer, the retry was saved again, which revived deleted records and erased later values ([N6](bugs/N6-retry-after-a-restore-is-saved-twice.md)). It was the only known lost write that needs no thief, no damage and no operator's error. `audit/strict-history/run --faults plain disks` met it in ordinary runs.

Three rounds had made keys come back sooner and from further away. None could finish the job, because a write can outlive every keeper of its receipt. In one trial a train and its keeper were both wiped. The train became `current`, saved a retry again, and revived a deleted record.

## The options

| option | result |
|---|---|
| Wait for the keys to come back (`ReceiptWait`, 2 s for links and 3 s for an answer). | Any wait ends before a train leaves its tunnel. Deleted. |
| Save the retry, and undo it when the key returns. | [Tried earlier](attempts/N6-undo-the-second-save.patch). It repaired one of the four cases of `EarlyRetryTest`. |
| Make receipts part of their writes. | It needs new blocks and snapshots, and a new disk in a tunnel still has neither. Not built. |
| A header that says "first attempt". | Browsers and proxies resend it unchanged. Not built. |
| Refuse every unknown key until the disk is restored. | A new train could save nothing from the TypeScript client, which sends a key with each write. |
| Refuse an unknown key unless the request names this disk. | **Chosen.** All four cases pass. |

The replica cannot tell a retry from a new write, but the client can: it knows when it first sent the key. The refusal says how far back the disk's keys reach. If the key is younger, no other disk can have got it, and the client sends it again with the disk's id. A copy of that second request, resent unseen to a later disk, carries the wrong id and is refused.

## Details that we got wrong at first

- **The prototype's id named the run.** A new train that crashed in a tunnel then answered "cannot tell" to every request that the crash had cut off, which undid the mend of [N33](bugs/N33-retry-is-refused-until-a-restoring-train-links.md). The id now lasts as long as the disk has every receipt that it made. It is the roster's disk id, except that it does not change when a joining disk opens its roll call. The price is that an image of a disk, taken within its window and put back unrecognised, keeps the id. Such a rollback is outside the model anyway.
- **The id alone did not restore N33.** A crash could still cut off the first, unnamed request. So a client names the last disk that it has heard of in each new key's first request. That also makes the extra round trip a cost for each client, and not for each write.
- **`allow_partial` overrode the refusal outright.** The crews' page sends it with every write, so the applications that are most likely to run on a new disk would have kept the bug. It now overrides only a request that names no disk, and both clients name one, if only `unknown`, in every retry.
- **A key that found no connection counted as sent.** An application that retries while the disk is being changed would have got "cannot tell" for a write that never left. The Java client notes a key only once it has a connection. The TypeScript client forgets it after `NotSent`, which a browser cannot report.
- **The client's age includes the answer's way back.** Just after a start, a slow first answer makes a new key look older than the disk. The disk's time now counts from the opening of the folder, and a client asks up to four times.

## The 15 minutes

A client that does not know the protocol cannot write with keys while the window is open, so it must close. It closes when the disk is restored and the replica has run for 15 minutes on end, by the steady clock. Counting by the wall clock would have needed no restart rule, but a wrong clock could then close it early. A disk that finds its name to be new closes it at once, so a new fleet sees refusals only while it refuses reads too.

## What remains

- A retry more than 15 minutes after its first attempt can be saved again, as can one after 10,000 later keys.
- A client takes a key for new if its process has not sent it. A program whose keys outlive it must pass their time of creation.
- A retry can end in "cannot tell", although its first attempt was never saved.
