# Tests changed with the order of a fork's steps

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `ForksTest.aRepairMendsARecordThatNoMessageCouldHold` | A first branch's record of 5.6 MB reaches every replica with no conflict, by a repair of the records. | The writer now fetches that branch before any repair, so the repair finds nothing to report. | `aWriterFetchesARecordThatNoMessageCouldHold` is the same story, and demands the same records. The old name has a new story, across a partition beyond retention, which still needs the repair and asserts it. |
