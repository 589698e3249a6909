# The promise check on the fixed code

Two or three runs at a time shared five saturated cores. The commit after e58f0c25, 827f8de2, changes only the journal.
`ordered` is `a-wrapper --story upgrade --previous BASE --tls` with `ROLES=1`. It is check-history's upgrade story with one role first, and a full check at rest of the mixed fleet halfway. BASE is a built d8a37b6d, and V030 a built 0.3.0.
`strict-history*` is a copy without the rule that N2 ended (note 1).

| commit | command | requests | outcome |
|---|---|---|---|
| 6b4d3448 | `strict-history --seed 101 --tls --layout chain` | 19,840 requests | **FAIL**: "a replaced value is gone", 8,955 times (note 1) |
| 6b4d3448 | `strict-history* --check` of that record | the same | pass |
| 6b4d3448 | `check-history --story upgrade --previous V030 --tls` | not counted | no verdict: it came to rest, but the tester's limit of 600 s ended the run |
| 6b4d3448 | `FIRST=depot ordered --seed 103` | not counted | no verdict: stopped by the tester, who had overloaded the cores |
| 6b4d3448 | `FIRST=train ordered --seed 104` | not counted | no verdict: likewise |
| 6b4d3448 | `FIRST=depot ordered --seed 103` | 39,501 writes, 32,032 reads | **FAIL**: B18, D11, D16 (note 2), D59, D61 (note 3). Nothing lost. Identical and `current` after 1.7 s when mixed, and 3.0 s at the end |
| 6b4d3448 | `check-exactly --seed 106 --tls --seconds 60` | 7,062 writes, 7,988 reads | pass |
| 6b4d3448 | `check-history --seed 109 --seconds 60` | 6,818 writes, 10,159 reads | pass |
| e028b91e | `FIRST=train ordered --seed 104 --load 0.4` | 18,646 writes, 33,182 reads | pass. Identical and `current` after 1.5 s when mixed, and 0.5 s at the end |
| e58f0c25 | `check-history --story upgrade --previous V030 --tls` | 34,378 writes, 24,793 reads | pass |
| e58f0c25 | `strict-history* --seed 107 --seconds 25 --rounds 1` | 4,901 requests | pass |
| e58f0c25 | `check-history --seed 105 --tls --seconds 45` | 4,751 writes, 3,617 reads | pass |
| e58f0c25 | `FIRST=depot ordered --seed 103 --load 0.4` | 26,917 writes, 41,248 reads | **FAIL**: D61 only, in 34 of 9,632 checks (note 3). Nothing lost. Identical and `current` after 2.3 s when mixed, and 2.1 s at the end |
| e58f0c25 | `check-exactly --seed 108 --seconds 40 --rounds 2` | 3,840 writes, 4,673 reads | pass |
| e58f0c25 | `tideline demo` | 122,562 writes | exit 0, identical data. But train-1 took a snapshot where the text announces a delta: its 12 s tunnel lasted about 20 s on the busy cores |
| e58f0c25 | `tideline demo` | 65,538 writes | pass on quieter cores, with no snapshot for train-1 |

1. strict-history demands that a write removes all its own replica's earlier values, which f4ea8e61 (N2) ended on purpose. The copy drops `or x.node == v.node` from `Model.removes`. Nobody else has checked that change, and `--spoil` was not run on it.
2. Almost surely the tester's wrapper. It let the writers resume after the last round, so two writes were in flight, and unrecorded, when the record was cut. The complaints that were printed are all from that last instant, and name those two writes. The wrapper was mended before the run on e58f0c25.
3. Open lead. While train-2 followed the upgraded train-1, its writes went unconfirmed for up to 13 s or more, and took over 7 s to reach a depot. That happened both before and after train-2's own upgrade, and ended when it left its neighbour. Lack of CPU is the likely cause, but that is not shown, and d8a37b6d was not run as a control. D61 failed again in this order on e58f0c25, with less load but on cores as busy, for writes of the same two trains. Its first case came while only depot-1 was being upgraded, and all the replicas named still ran d8a37b6d.
