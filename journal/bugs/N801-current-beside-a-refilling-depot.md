# N801. A depot is current beside a fellow that is being refilled

Status: open

Found by: `audit/strict-history/run --faults power power full damage --tls --seed 80011`, on f8c46c15. 7f750409 has the bug too.

Scripts: `depot-is-current-beside-a-refilling-fellow`

## How it showed

Two depots are cut off from each other. One saves writes, and damage then costs it its log, so it is `restoring`. Its outbox still has those writes, but they wait there for the earlier writes that it has lost.

When the link heals, the sound depot says `current` at once, and answers 404 for those writes. That lasts for the whole refill and about five seconds more, which was 17 s on a link of 2 Mbit/s. Nothing is lost. Without the damage, it says `catching-up` until it has them.

We think that the damaged depot's handshake names only what its log holds, so the other depot gets no target for what that depot had shown.
