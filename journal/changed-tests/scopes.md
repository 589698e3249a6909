# Audits that changed for scoped trains

No test of a full replica changed. These checks of the simulator make an exception in a fleet with scoped trains.

| check | what it demanded | why it changed | what it demands now |
|---|---|---|---|
| `StorageAudit` | A log drops only writes that a second disk has. | A scoped train's log never held most of them. | The same of that train's own writes. Its cover does not count as a second disk for anybody. |
| `MemoryStore` | Each write is applied after its causes. | A slice has no order between writers. | Each batch with a sparse block has all its causes, and every write of the scope that it covers. |
| `Clients` | Only a restoring replica writes blind. | A write outside the scope is blind. | A scoped train's blind write is shown by its map at once, unless the train is restoring. |
| `CheckedWritePreparer` | The cache lists what a fresh read lists. | A record outside the scope is not read. | Such a write lists nothing. |
| `Convergence` | Replicas agree before an operator first steps in. | The holder of a grant gets only settled writes, and a depot that is not level settles none alone. | The same of all but those holders, which must agree in the end. |
| `Operator` | No replica gets `accept-loss` twice. | A stranded train may park more writes at its depot after the first. | A depot may get it once more after each such train is replaced. |
| `Operator` | A stranded train is replaced once its `unsent_writes` is 0. | That never happens if the depots have lost its own settled writes, so the runbook changed. | It is replaced once its status names no uploads. |
