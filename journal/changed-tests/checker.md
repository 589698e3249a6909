# Rules of the independent check that custody changed

The checker wrote none of the product's code. Everything here is in `audit/history`. No limit, timing, workload or seed was changed.

| old rule | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `Oracle.elsewhere` (D2, D3, D31, D45) | A write that a peer has confirmed is in another replica's map two polls later. | A peer now confirms a write once it has saved it, and a parked write is in no map. | It is in another replica's map, or a replica of the right role counts parked writes in those same polls. The status does not say which writes are parked, so this part is weaker by itself. The stricter rules for survival below, and D58, make up for that. `check-the-oracle` has four cases. |
| `Oracle.on_round` | Nothing was demanded of an unconfirmed write whose log was damaged. A confirmed write had to survive only if one disk was harmed in any way. | The outbox has every write that the log and store might lose. | Stricter. Every answered write survives damage to its own log, whatever happens elsewhere (D57). It survives damage to its store as well, unless two depots lost data. Damage to a log no longer counts as a second harmed disk. |
| `Operator.destroyed_for` | It accepted a loss after any damage to a log, or for a harmed depot that was out of reach, if no replica held those writes. | Neither destroys every copy any more. | Stricter. It accepts a loss only for writes that no replica holds, and only after an outbox lost both copies, or after two depots lost data. Any other wait fails the run. |
| B19 and B20, for a name that the operator has retired | A wiped replica refuses reads until it holds all that it and any other replica had shown. | A retired name holds no roll call, and its old machine's last writes may appear late. | It must hold all that it and every other depot had shown. The late writes must still arrive (B2). A name that was not retired is held to the old rule. |

These were added, and replace nothing:

- The faults `damage-outbox`, which spoils one copy and excuses nothing, and `lose-outbox`, which deletes both.
- At rest, no replica may have unsettled or parked writes after half a minute (D58).
- `--story`, with its bystanders (D59, D61, D62), `--tls` and `--previous`. Before the roster was built, `--story cut-off-depot` failed on B19, B20 and D61, as it should.
- `audit/run` prints `SKIPPED` and the reason for `wall_clocks_years_apart` without libfaketime, and for `mixed_fleet` without a previous release. Both printed `ok`.

## Corrected after a failed run

Each run still counts as failed in [the record](../checks/2027-01-08.md).

| rule | what was wrong | what replaces it |
|---|---|---|
| `Node.unsure` (run 16022) | It took damage to be found within its round, and a replica's map to bound what its writes replace. A blind write replaces all that its writer had shown, which is more than its map. | A replica is also unsure for as long as its status waits for `lost-writes`. In return, two new bounds hold through every such span, and through the whole round after damage, where little was demanded before. An answer that is not marked `restoring` must have all that this disk has ever answered or shown (D44, D57, B16). One that is marked so must have every write that was answered while restoring (D65). The corrected oracle still finds the wrong answer in 16021. |
| `--story replace-*` (runs 16010, 16013) | A new machine was not recorded as having an empty disk, so it was not allowed to be `restoring`. | It is recorded, and is held to B19 like a retired name. |
| `--story cut-off-depot` (run 16024) | Bystanders had to be `current` from the moment of the destruction, although the partition may have left them knowing of writes that they lack. Promise 3 forbids that. | They must be `current` once the new machine serves. They may take no snapshot, and must exchange their own writes, throughout. |
| `check-the-rest tls` (run 16030) | Its depot of another fleet was named `alien`, so it was given a train's certificate and would not start. | It is named `depot-alien`. |
| `Rig.upgrade` (run 16037) | It reissued a depot's certificate without `--role depot`, against the runbook, so the feature level could not rise. | It gives the flag. `--story upgrade` demands that the level rises under load (D70). |
