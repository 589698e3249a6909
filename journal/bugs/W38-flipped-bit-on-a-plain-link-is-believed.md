# W38. A flipped bit on a link without TLS is believed

Status: mended

Scripts: `flipped-bit-on-a-plain-link-is-believed`

Found by: the tester who checks the record of a fleet under faults.

## How it showed

A relay flipped one bit of one message on a link without TLS. In a comparison of writes, it brought a deleted record back. In a handshake, it made a sound train take its disk for an old one. In an acknowledgement, it gave `wait_for=peer` a 200 for a write that no peer had.
On a real network such damage must also get past TCP's own checksum.

## Cause

Only blocks and chunks had checksums.

## Mend

Without TLS every frame after the greeting ends with a CRC-32C of all the frames so far, and a wrong one ends the link before that frame is looked at (`FrameEncoder`). [The protocol](../../docs/protocol.md) says how two ends agree on that without a new version.
A link with an earlier release has no checksums, and keeps the bug.

## Test

`LinkFramesTest.withoutTlsNoFrameIsTakenAfterAFlippedBit` flips every bit of four frames in turn. It uses the new encoder, so it could not be run before the mend. The script failed before, and passes once its relay is taught to pass the empty frame and the checksum.

## Attack

A tester flipped a bit of a frame's length, so that it seemed to be over a megabyte. Its checksum was never reached, the heartbeats that it swallowed counted as signs of life, and the link carried nothing that way for the 100 s that it was watched (`flipped-length-stalls-a-plain-link`).
A frame of 128 bytes or more now begins with two bytes that check its length. `aLengthThatDamageHasMadeLong…` failed before that, and the script passes once its relay looks past those.

Another tester flipped about 615 bits under load. The longest stall was 10.3 s, and the data matched its model. Links with release 0.1.0 were not tried.

## Cost

Four or six bytes for each frame of a link without TLS, and a CRC-32C of its bytes at each end.
