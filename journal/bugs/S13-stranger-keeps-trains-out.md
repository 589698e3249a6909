# S13. A stranger's silent connections keep trains from linking

Status: mended

Scripts: `stranger-keeps-trains-out`

## How it showed

A stranger's silent connections keep trains from linking. `stranger-keeps-trains-out`. `SocketNetwork.meetStranger` evicts the oldest, whoever owns it. Trap: trains share NAT addresses.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

`Strangers` evicts from the address, or IPv6 network, that has most callers, and there the silent before those that have spoken. An address has no bound of its own, so trains behind one NAT may take all the room.

## Test

`StrangersTest`. The script passes.
With the oldest evicted, as before, the test fails.

## Attack

A train linked beside a stranger with 2,000 addresses and 13,500 connections a second. Beside one with 250 addresses, 100 stand-ins behind one address all kept a connection for a round trip of 600 ms within 45 s. By reading, such a stranger leaves a shared address only a few handshakes at a time, which slows a large yard.
A stranger who sent each greeting as 10,000 TLS records of one byte kept all trains out with 120 Mbit/s. `HandshakeRecords` now closes a handshake at 64 records, on both ports (`SecurityTest.aGreetingThatComesInTinyRecords…`).

A later attack: Floods of real greetings, oversized ones and change-cipher records, 240,000 connections or more each, did no harm. Greetings in 10,000 records of one byte kept all trains out with about 120 Mbit/s; that was mended, and rechecked on the peer port.

## Cost

None. A stranger with over 1,024 addresses, or behind the trains' own NAT, who also sends a byte on each connection, competes with them on equal terms.
