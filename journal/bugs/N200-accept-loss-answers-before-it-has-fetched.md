# N200. After `accept-loss`, a replica answers before its linked peers have delivered

Status: mended

## How it showed

A model found it in the simulator, once `accept-loss` no longer turned the audit of roll calls off. A depot on a new disk is taking a snapshot from a linked train, and an operator gives up on another train. The depot stops `restoring` at once, and denies its own earlier writes until the snapshot is installed. The runbook says that the command first fetches what the linked peers hold.

A model that tested the operator's tools showed it with real processes: a restored depot answered 200 for a record that it had deleted.

## Cause

`LossAcceptance` waited for `LastFetch` before it gave up damaged or parked writes. But `Replica.acceptLoss` ended the roll call and the other waits of `StateMemory` at once.

## Mend

`LossAcceptance` ends all the waits, once the fetch is over and its writes are readable. It spares the targets of a holder that had none when the operator spoke.

## Test

`FetchBeforeAnsweringTest` failed before. Every random run now holds a replica to its roll call after the command, as only `simulate --wider` did.

## Cost

The replica refuses reads until its linked peers have delivered. A peer whose link drops meanwhile is waited for until it returns or is retired.
