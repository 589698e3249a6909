# N323. `accept-loss` frees a parcel that has just overtaken its needs

Status: mended

Found by: a model that traced `--revocations` seed 968463665752 on bdba4b5a, and seed 715489305711 on 9fdf3145. It was not shown on real processes.

## How it showed

An operator ran `accept-loss` on a depot under load, for another loss. The depot then showed a healthy write without the writes that it followed, which were two links away and 3 s old. In the second seed it reissued such writes.

## Cause

The parcel had come 400 ms earlier, by a quicker way than its needs. The command waited only for what the linked peers held at that moment, and none of them had reason yet to say that it was behind.

## Mend

If any writes are parked, the command also waits for what the linked depots hold 5 s after a peer last brought a parcel. That is the time within which a live write must arrive or be overdue. Writes that no linked peer holds by then are given up on the operator's word, as before.

## Test

`LossBehindAFreshParcelTest` showed the write without its cause.

## Cost

The command can take 5 s longer.
