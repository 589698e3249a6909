# Tests changed with the fixes of forks

Nobody else has judged these yet.

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `CounterTraffic.requireExactSums` | Exact sums at the first machine of the fleet's list. | A revert moves a machine to the end of the list, so the first could be a scoped train that rightly has no such record. | Stricter: exact sums at every depot. Convergence already holds each train to a depot within its scope. |
| `Revert.revert` | The reverted machine started without `--new-fleet`. | A machine that is reverted with its memory keeps its flags. A founder that was reverted before founding waited for an operator, whom these runs do not have. | The same revert, with the flags that it had. |
| `ForkedCounterTest` | The exact sum. | Doubtful sums now have conflicts. | Stricter: the exact sum, and exactly the conflicts that are due. |
