# Refilling after damage, blind writes, and accepting a loss

## The rule

A replica is restoring after damage exactly while it holds less than its shown map. This replaced the survey of set-aside logs, the witnesses of unnamed gaps, and the visits to depots. Damage to the log alone now costs a train in a tunnel no reads, because the store and the outbox have everything between them.

## Blind writes

Before, a write made during a refill was logged at once. Its outline went to a file, and follow-up writes removed the old values when they came back. Peers showed the new write beside the old values meanwhile (W34), and before the writer's earlier writes (W46).

Now it is a parcel whose needs are the shown map. Whoever admits it first makes the removals, and logs both in one block.

- **Its clock has no parents.** The first sketch used the running clock. But its parents are the writer's lost heads, which the lineage may not know, and if those are gone for good every blind write is stranded with them. The needs already order it.
- **It reads nothing.** Reading the half-filled store would take a hidden conflict for the shown value. The old outlines needed a stamp and 16 tags for each edit to undo that. With no reading, three random edits in a row leave exactly what an undamaged replica would, in 3,000 histories (`OwedRemovalsTest`).
- **Resolved tags** travel as entries of `replaces` that name no field. A real entry would also have removed that clock's earlier values in the edit's other fields.
- **`latest` writes are blind too,** though they need no removal. Otherwise alternating kinds would take an admission pass each.
- **Admission waits for the store, not the log.** Holding other deliveries until the store had caught up would stall a depot's intake for each blind parcel.
- **The last blind writes.** Under steady load some blind write is always parked, and restoring would never end. Clients are held back for up to 600 ms at a time, in turns, once the shown map is back.

One thing got worse. A blind write outranks the highest stamp that its replica has shown. The old code looked each record up in the set-aside tables, so that a stamp from a clock that was far ahead reached only its own record. Now every write of that refill follows it. The other choice was a saved write that stays hidden.

## accept-loss

The first design admitted parked parcels directly, ignoring their needs. That needs a durable note of which parcels are excused, and a second way into the log. Rewriting the outbox needs neither: parcels get lower needs, or new tags if their clock has a hole, and ordinary admission does the rest.

Random runs with damage (`simulate --damage`) found these faults in it:

- Seeds 10, 77 and 138 ended with roll calls that never closed. A parcel behind a hole had spread to other replicas, which kept it for ever and answered for its tags. No message was added. The clock of the copies is named after the old clock, so a replica that holds a copy drops the originals.
- Seed 156 showed a write without its cause. A parcel with one block that followed on and one behind a hole was discarded whole.
- That rule lost writes (seeds 8200051, 8200146, 8200210 and 8200280 at 62b3ac68): a peer dropped *all* of the old clock, also parcels that the reissuer had never had. Now each run of consecutive ticks has its own clock, named after its first tag, so the copies' ticks say exactly what may go.
- A writer whose own parked parcel was dropped stayed restoring until its next start (seed 8200062).
- A copy was shown without a write that only the lost clock's definition had named. Lowered needs now include the whole log, except in a blind parcel, which would replace those values.

If the operator has printed the stranded writes, they are not reissued, or the import would save them twice. Writes that change nothing still tell the peers to drop the originals. A print from a *copy* of the folder leaves no note, so its lines then duplicate the reissued values.

## What was kept against the plan

- `SalvagedLog`, trimmed. A fleet's only depot settles its writes alone, so the newest of them may be in its old log and nowhere else.
- `UnplacedWrites`, since `salvage` is still needed when no sound copy exists.
- `OwedByCopies`. As parked parcels its removals would usually never be admitted, and roll calls would wait for them.
- `OpenSpans`. It names a log's lost end when the outbox is lost too, and old folders need its reader.
