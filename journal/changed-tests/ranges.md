# Audits that were changed for changes of scope

None of these changes what is demanded of a full replica.

| audit | what it demanded | why it changed | what it demands now |
|---|---|---|---|
| `WireTap` | No snapshot is offered if a delta is possible. | No delta can bring the ranges that a scope adds. | The same, except for a request that came with `Widening`. |
| `ReadAudit`, `QueryAudit`, `MemoryStore` | Every record is what the writes add up to. | A scoped store has only some records, and parts of those that it is fetching. | The same, for every held record. Queries go through a `RangeView`, as the API's do. |
| `CheckedWritePreparer` | The cache is trusted across any step. | The real store forgets its cache at a change of scope. | The same, within one scope. |
| `StorageAudit` | A disk counts as a copy of the writes that it gains while full. | A train that becomes full gains no new tags. | It then counts for all that it holds. |
| `Clients` | A blind write is logged at once only if the store is scoped. | A commit may begin just before the store becomes full. | It goes by the scope for which the replica answers. |
| `Operator` | It emptied a scoped train that covered lost writes, by the simulator's own knowledge. | `judge` rejected that, since no real operator could know. | It acts only on the status `stranded` with nothing unsent, as the runbook says. A false `stranded` is a violation. |
| `Clients` | Any scoped machine could refuse a write as blind. | Too wide an excuse. | Only a write that resolves siblings of a key outside the held scope. |
| `Convergence` | Equal digests for the held ranges. | A train that never widened would pass. | Also that each replica holds the scope that it was given. |
