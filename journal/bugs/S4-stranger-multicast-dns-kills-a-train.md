# S4. A stranger's multicast DNS kills every train with `--neighbour auto`

Status: open

Scripts: `stranger-multicast-dns-kills-a-train`

## How it showed

A stranger's multicast DNS kills every train with `--neighbour auto`, with 16 MB of packets. `stranger-multicast-dns-kills-a-train`. Queries pile up on JmDNS's timer thread. Filter packets before it, or replace it.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
