# An audit changed after fresh seeds

| what | it demanded | why it changed | now |
|---|---|---|---|
| `RollCallAudit` | A wiped depot shows all that it once held and that any replica still holds. | It failed the third case of [W24](../bugs/W24-replaced-depot-takes-the-word-of-an-offline-fellow.md), which has a proof: a fleet's only depot that reaches only trains of 0.3.0 cannot learn of the absent members. | A depot that lists no peer, and whose new disk has linked only with trains of 0.3.0, must show all that it once held and that those trains hold. One link with a depot or an upgraded train brings back the full demand. This is weaker in that one case. A new case of `UnrecordedMemberTest` reaches it, and demands that the writes come back unaided. |

## The second round

Nobody else has judged these yet.

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `StateAudit`, a first map | A restoring depot's is due in 5 s. | Only young writes now have that grace. | Stricter: it is due at once, unless its sender says that its writes are young. |
| `WaysOutTest.norIfThatRunWasItselfCatchingUp…` | The train is `current` within a minute of depot-1's retirement. | If depot-1 is behind for over a second, it rightly tells the train of depot-4's backlog too. The test passed only because its full disk found room sooner. | Within 10 s the train waits for nothing but depot-4, and for that only if it did before. It is `current` once that is retired too. |
| `check-history`'s operator | It ran only `accept-loss`. | The command now names the trains whose writes need `--trust`. | It also runs those commands. No history has reached that code yet. |

## The third round

Nobody else has judged these yet.

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `LogOverflowWatch` | All replicas are `current` within a minute under load. It excused one that needed a second snapshot from a source whose log was set to 3,000 bytes, whether or not that log had overflowed. | The documented limit is any log that overflows during a snapshot. In plain seed 732016 a log of 20,000 bytes did so during each snapshot of 6 s. | It measures the source's log, and excuses the second snapshot only if the log really passed its size limit after the first was offered. That is stricter for the smallest logs, and excuses a log of 20,000 bytes for the first time, if the receiver also holds all that the source held at the offer. A first version lacked that condition, and was rejected. The minute after the writes stop has no excuse, as before. |
| `RollCallAudit` | A wiped replica shows all that it once held, if every level replica had recorded every member. | Before a fleet is founded no replica is level, so the condition was true of nobody, and the audit demanded what [W24](../bugs/W24-replaced-depot-takes-the-word-of-an-offline-fellow.md) proves impossible (`--revocations` seed 64000908). | Until some replica is level, the founder must have recorded every member. This is weaker only before the founding. A new case of `UnrecordedMemberTest` reaches that, and demands that the writes come back unaided. |
| `StrandedInRollCallTest`, its first case | A train says `stranded` within 25 s of its restoring depot's becoming level. | That rule was twenty minutes old, and wrong: such a depot waits 25 s before it takes a full train's snapshot, so the train cried wolf (`--revocations` seed 65010316). | Within 50 s, and a second case forbids the false alarm. |
| `FaultsUnderLoad`, recovery under load | All replicas are `current` within a minute, while writes go on. | One fleet in twelve has 100 ms of latency, sockets of 256 bytes and reads of 100 bytes, where the product's default is 1 MB. That tuning makes a message of about five writes, and the socket takes one each 100 to 145 ms, against a load of up to 35 writes a second. A backlog of over 1,000 writes cannot cross that in a minute (plain seeds 66004600 and 67000400), and promise 4 asks that it can. | The fleet gets one more minute under load, once, if **each** lagging replica was held back by its link in the last 30 s: a socket to it was full for 24 s, most bytes were blocks of writes, and it gained a write for each such message. It must then be `current`. A first version asked only for one full socket, and was rejected and reverted. |
| `RaisedRankCheck` | A write outside a scope outranks each cause that no other write has removed, leaving out later writes and their copies. | It knew a copy without an origin by its contents, and all deletes have the same. So one later delete hid every earlier one, and a cause that had been deleted seemed to stand (plain seeds 288, 71000620 and 71001288, `--files` 71000828). | The same demand. A client's write or a removal is no longer taken for a copy. With raising switched off it fails all three of those seeds that were tried, though none of 40 of CI's other seeds. |
