# The promise check after the last fixes

Models ran these on real processes, once each.

| commit | run | result |
|---|---|---|
| 9c7e0320 | `strict-history`, nine runs over all layouts and faults | Six passed. Three of the four with new disks saved retries twice (N6). |
| 9c7e0320 | `strict-history --previous` with d8a37b6d, twice | Both lost values that the old build's own writes erased (N2). |
| 9c7e0320 | `check-history --with known` | It passed without TLS. With TLS it failed D23, because a dead `peer` address kept a wiped depot `restoring`, which the known issues list. |
| 78021782 | `strict-history` with damage and new disks, twice | One saved 13 writes twice, as N6 does, and was not traced. In the other, nine retries got the documented 503. |
| 78021782 | `strict-history` with power cuts and full disks, and `check-history` twice without dead addresses | They passed. |
| 9be41f55 | `strict-history --tls --layout yard --faults plain damage --short` | It passed, with 15,529 writes. |
| 9be41f55 | `strict-history --layout star --faults plain transfers` | It passed, with 13,758 writes. |
| 9be41f55 | `strict-history --tls --layout pair --faults plain disks` | It passed, with 17,403 writes. N6 is still open, so that is luck. |
| 9be41f55 | `check-history` | It passed. |
| 9be41f55 | A rolling upgrade from d8a37b6d under load, with TLS | Nothing was lost. |

The only later change to the product replaced one map in `Spool` with another.
