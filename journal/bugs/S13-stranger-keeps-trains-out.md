# S13. A stranger's silent connections keep trains from linking

Status: open

Scripts: `stranger-keeps-trains-out`

## How it showed

A stranger's silent connections keep trains from linking. `stranger-keeps-trains-out`. `SocketNetwork.meetStranger` evicts the oldest, whoever owns it. Trap: trains share NAT addresses.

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
