# What Tideline tolerates, in detail

These passages were shortened or left out when [the manual's page](../docs/failure-model.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases.

A failure may cost time, but should never cost a saved write or give a wrong answer. This page says how far that holds. [The known issues](../docs/known-issues.md) say what to do about each exception.

## What no such system can prevent

| case | why it cannot be prevented | what Tideline does | what you can do |
|---|---|---|---|
| Damage destroys every copy of a write, in the log and twice in the outbox. | The lost bytes could have replaced this value, or changed another record. | A replica that knows of the write waits for `accept-loss`. The values that the write replaced then come back, even if a later delete of the record survives. A salvaged delete normally removes them if the same run had made both writes. | Write with `wait_for=peer` where that matters. After a loss, check the records that `salvage` names. |
| A disk image is rolled back, or a folder is replaced by [a copy that cannot be recognised](../docs/limits.md#catch-up-and-a-depots-link). | With no state outside the disk, it looks like a machine that was switched off. | It serves stale values until a peer shows that the disk is old. Then it restores. | Use `tideline restore` in place of images. Have clients send their last tag in `wait_for`. |

## What Tideline does not prevent, though it could

| case | what happens | what would prevent it |
|---|---|---|
| A disk is lost, and only that disk knew of the member that holds its last writes. | It can answer 404 for a write that it once saved, until the holder reconnects. | A depot would refuse a newcomer until the others knew of it, and so leave those writes on one disk. |
| A thief gives false contents for real tags to a neighbour, or to a depot when no depot has those writes. | Replicas differ, and the scrub reports it. | Depots would sign the contents of writes, and not only their tags. |
| A thief gives a replica that is behind or cut off a delete of ticks that an offline train has yet to use. | It removes what that train later saves in the record. | That replica would refuse honest writes too, and leave them on one disk, whenever their train could not prove what they replace. |
| Somebody changes a record that a damaged replica has [written blind](../docs/disk-faults.md#the-refill). | The replaced value stays as a conflict. | Records would keep their history. |
| A damaged replica sets a counter, and another replica's later increments leave the logs before that write arrives (W66). | The counter [shows two sums](../docs/counters.md#when-a-sum-is-in-doubt), as a conflict. | Depots would keep each counter as every absent train last saw it. |
| Every depot and full train loses a write that two depots once had, and only scoped trains have seen it. | The write is lost, unless its writer is one of them and still has it in its log. Otherwise those trains are [stranded](../docs/scopes.md#a-scoped-train-is-no-copy). | Scoped trains would keep whole writes for hours, and so save no bytes. |
| A write is reissued or imported, and its original later arrives from a retired member, or another replica imports it too. | Deleted records can reappear. | Every replica would recognise the original of a copy. |

## What is outside the model

- Two machines that run under one name are an operator's error, as is starting a copy of a running replica's disk. A second machine that is out of reach looks like a dead disk. So either machine can answer a roll call, and a replica on a new disk can then answer without writes that only the other holds. A copy that delivers the original's unsent writes can also bring deleted values back, if the original stays away beyond `--reclaim-after`. Give every machine its own name.
- A virtual machine that is reverted with its memory, and has no sign of it, uses tags twice. That takes a hypervisor without a vmclock device, and a guest whose clock stays at the snapshot's time. The replica normally finds the two sets of writes at its next link, and saves both again, but that repair has limits. It can bring deleted values back. It can lose the second set if nothing is left of the first, or if only a neighbour gets the second. A scoped train cannot show a depot its first set, and a damaged one cannot find its own second set outside its scope. Replicas can also lose values or differ if the sets reach parted depots, or if the first set has left the logs. In those two cases a counter can also [show two sums](../docs/counters.md#when-a-sum-is-in-doubt) (W70). The scrub reports a difference, and you then [replace the replica](../docs/runbook.md#replicas-that-differ) that lacks writes. To be safe, [give the machine a vmclock device](../docs/runbook.md#virtual-machines), or stop the replica before you take a snapshot.
