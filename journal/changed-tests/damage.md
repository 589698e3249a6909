# Audits and faults that changed after `--damage` seeds

Nobody else has judged these yet. [The causes](../damage-seeds.md) are on another page.

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `FaultsUnderLoad`, a fork with no revert | None, unless the run's list of faults had a wipe or a rollback, as about two runs in three do. Then any replica could find any fork. | A clone's disk is a rolled-back disk, and [L17](../bugs/L17-reverted-machine-reuses-tags.md#with-fingerprints-and-repairs) proves that its unconfirmed writes cannot be told from a reverted machine's. So the audit demanded the impossible of clones, and nothing of the rest. | `CopiedDisks`, in every run. The first fork must be found on a rolled-back disk, a clone or a clone's original, and that disk must still have a write from before the copy that no depot has confirmed to it. **This is weaker for such clones, and stricter everywhere else.** It reads the confirmations from the replica's own metadata, and `CopiedDiskTest` shows that those are saved. Within minutes it caught a false fork after `accept-loss` in 5 of 800 runs. The three that were traced had wipes, so the old audit would have passed them. |
| `BadBlocks` | A store with a bad block was replaced only if a spare was ready, and only while the faults lasted. | A server always replaces a store that it has given up. A depot that ran damaged to the end kept its trains from narrowing their scopes, and a spare store that was still being filled counted as a fleet that never falls quiet. | Every such store is replaced, as a server does it. A run now also fails if one is still in use a minute after the fleet has converged. It must then converge again, and only then fall quiet. **So the check for rest begins later in those runs.** |
| `Machine.replaceStore` | With no spare store, it set the log aside too. | A server keeps a log that reaches back to the first write. | The log stays in that case, unless a narrowed grant asks for it to be set aside. |
| `neighbour-queue-breaks-tree.patch` | | Its context changed. | The same bug. |
| `CopiedDisks`, after its rejection | It excused a fork on any unconfirmed write. | The proof covers only a write that has left a peer's log. | In a run with no wipes or rollbacks, one of those writes must also have left the log of another running replica. |
| `Operator` | It read statuses again straight after `--trust`. | In 47001476 it found a train still `stranded` 150 ms later, before the train could know. | It waits 7 s after that command. The check is the same. |
| `CoverIsNoCopyTest` | Three fault tests. | 34b46fd2 overwrote the file by mistake, with a new test. | All three are back unchanged, and pass. The new one is `ScopedReceiptTest`. |
