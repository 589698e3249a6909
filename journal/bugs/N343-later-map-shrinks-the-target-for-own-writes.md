# N343. A depot's map shrinks the target for a replica's own writes

Status: mended

## How it showed

A model found it with `simulate --wider`. A depot that had been rolled back stopped `restoring` while it still lacked a write of its own that its linked peer held. A live copy of that depot had closed their shared roll call. The same happens with no copy, to a disk that follows a retirement, because such a disk holds no roll call when it is rolled back.

## Cause

In the handshake the peer names all the replica's own writes that it holds. A moment later the replica picks its own writes out of the peer's map, and that target replaced the first. But it can pick out only the clocks that it knows. If it lacked writes of a known clock and of an unknown one, it forgot the second.

## Mend

The later target is added to the first. A new link still starts afresh.

## Test

`LateWritesTest.aSuccessorThatIsRolledBackWaitsForTheWritesOfAClockThatItNeverHeardOf` fails without the fix. The first guess was that an image from the middle of a roll call never holds a new call, but a script showed that it does. It was not tried on real processes.

## Cost

None is known.
