# The promise checks since aee9440a

A model that wrote none of the product's code ran these on real processes, once each. They had four cores of a machine whose load was 30 to 170 on 32 cores. The new promises begin at D92 in [the list](../../audit/history/PROMISES.md).

## What had not been run on aee9440a

All had TLS, and all passed.

| check | faults | writes | power cuts | full disks |
|---|---|---|---|---|
| `strict-history/run` | plain, power, full | 10,750 | 8 | 4 |
| `check-history` | `known`, and damaged and lost outboxes | | 4 | 7 |
| `check-history` | `known`, and mostly power and full | 16,862 | 16 | 14 |
| `check-exactly` | its usual ones | 14,564 | 9 | 23 |
