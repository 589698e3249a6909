# The record of links

## The problem

A disk that has turned read-only, or a full file system that copies on write, cannot save a target. After a restart at another depot, its replica said `current` without writes that it had been told of ([W3](bugs/W3-current-after-half-a-catch-up.md)). A real Btrfs showed it.

Such a disk can only show what was saved before it failed. So the evidence must be saved in advance, for every link, and a crash with a sound disk leaves the same evidence. Every cure therefore delays `current` after some harmless crashes. The options differ in how many.

## The options

Only the last was built. The others are from reading.

| option | cost |
|---|---|
| Wait for every depot after each start. | One of 60 depots is often down, so hardly any restarted train would be `current`. |
| Save a name only until its handshake's target is saved. | It costs nothing, but a disk that fails later in the link's life still forgets. That is the usual way for a disk to fill. |
| Save a mark with each heartbeat. | It costs an fsync a second, and still cannot tell a failed disk from a crash at that moment. |
| Save each linked depot's name, and wait for all of them. | A depot is linked to 59. If one of those died while it was down, it and all its trains would be `catching-up` until an operator came. |
| **The same for a train, while a depot waits for any one of them.** | A train that loses power is `catching-up` while its own last depot is down. No other depot's trains are affected. |

Any one peer will do for a depot, because a depot passes each target on to every peer that does not hear its holder. That holds only for the peers that it had at the end, so a depot that cannot save the end of a link is `offline` too.

The record is saved as a link begins, in the same save as the handshake's target, and again as it ends. A stream does not wait for that save, so a returning train loses no time.

## What is left

- A train cannot ask a depot of release 0.4.0 whether another is in reach, so it does not wait there.
- A replica that cannot save the record is `catching-up` until that save has failed, which takes a moment. A depot also goes on taking other depots' writes, since two full depots can make room only so.
- A depot does not wait if the one peer that it finds has lost its own disk meanwhile.

## Tests

`LinkRecordTest` has both roles, the ways out, and a dead depot that must hold up nobody else. The script `full-btrfs-with-no-marks-forgets-a-backlog` uses a real Btrfs.
