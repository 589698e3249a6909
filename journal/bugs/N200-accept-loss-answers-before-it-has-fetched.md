# N200. After `accept-loss`, a replica answers before its linked peers have delivered

Status: open

Scripts: none

## How it showed

A model found it in the simulator, once `accept-loss` no longer turned the audit of roll calls off. A depot on a new disk is taking a snapshot from a linked train, and an operator gives up on another train. The depot stops `restoring` at once, and denies its own earlier writes until the snapshot is installed. The runbook says that the command first fetches what the linked peers hold.

## Cause

`LossAcceptance` waits for `LastFetch` before it gives up damaged or parked writes. But `Replica.acceptLoss` ends the roll call and the other waits of `StateMemory` at once.

## Mend

None was tried. Those waits should end when the fetch does.

## Test

`FetchBeforeAnsweringTest` is expected to fail. `simulate --wider` also holds a replica to its roll call after the command, and the other runs will once this is fixed.
