# S4. A stranger's multicast DNS kills every train with `--neighbour auto`

Status: mended

Scripts: `stranger-multicast-dns-kills-a-train`

## How it showed

A stranger's multicast DNS kills every train with `--neighbour auto`, with 16 MB of packets. `stranger-multicast-dns-kills-a-train`. Queries pile up on JmDNS's timer thread. Filter packets before it, or replace it.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

JmDNS is replaced by `MdnsPresence` and `DnsPacket`, which know only this one service. A packet is dealt with before the next is read, and names are bounded as DNS bounds them. Questions only set a flag, and are answered once a second.
`HeardTrains` keeps 256 announcements by sender, so made-up ones crowd out only each other.

## Test

`MdnsPresenceTest`, which also has JmDNS, as older releases use it, find a train and be found. `NeighbourDiscoveryIT` and the script pass.
The classes are new, so JmDNS could not be put under the test. With their bounds taken out, the test fails.

## Attack

About 91,000 mutated announcements and questions, some with odd addresses, were sent in 25 s. The train lived, logged nothing, and still announced itself.

## Cost

About 350 lines of our own, and one library fewer. A flood from made-up addresses can still hide trains that have not been heard yet, while it lasts.
