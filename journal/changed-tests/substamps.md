# Tests changed with substamps

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `FarAheadStampsTest` | The later of two writes wins, if their clocks have a witness, and not in the last 13 days before a distant stamp. A burst counts as a millisecond for each write. A slow clock moves a stamp by under 250 ms. | The rule with two spans is deleted. | `RankTest` has the same leads and trials, with no witness, up to the last minute. A burst of 100,000 counts as under 2 ms. A slow clock moves no stamp, and still under 250 ms in a mixed fleet. A mixed fleet now ranks as release 0.3.0 does, which can wrap, and no test demands more of it. |
| `StampAudit` | Each write has exactly one right stamp. | The rule changed. | Each write has exactly one right rank, by either rule. |
| `StoreFaultTest.aLatestWriteOutranks…` | A blind write's stamp is above its record's. | The stamp is now equal, and the substamp decides. | Its rank is above the record's. The other assertion is unchanged. |
