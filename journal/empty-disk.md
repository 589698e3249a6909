# An empty disk against promise 3

**The problem.** Promise 3 says that a replica keeps serving reads and writes while it catches up. The customer also says
that a node with an old or empty disk catches up before it answers. On an empty disk, "no such defect" is a wrong answer.

| option | breaks |
|---|---|
| Refuse everything until caught up | promises 3 and 5: a crew in a tunnel with a replaced disk could not log a defect |
| Serve everything | "never a wrong answer": 404 for records that exist |
| Serve what it knows, and say what it cannot know | chosen |

A `restoring` replica takes writes, which is safe because its clock is new, and serves the records that it has. Where it
would say 404 it says 503. Every answer carries the state.

**Entering.** No memo file means an empty disk. An old disk cannot be seen from inside: it shows when a peer's handshake
names writes of this replica's that it lacks. Until it meets such a peer, an old disk looks like any train that has been
offline, and says `offline`.

**Leaving** needs a map from a depot that is not restoring to be covered, and no other link to be overdue. Without the
second condition a restored depot would leave at once on the word of a neighbour, while the train that holds its lost
writes was still uploading them. The state changes only after the memo is saved, so a crash cannot take it back.

**A new fleet** has nobody to restore from. Asking only direct peers is wrong in a chain: A and B are empty, and C behind B
has the data. Flooding a membership list would need bounds and expiry. Instead each depot announces a radius, one more
than the least of its neighbours', and 0 if it has a peer that is silent or not restoring. At 64 it founds the fleet. That
is one small number in a heartbeat, and costs 64 one-way trips, once.

**Which fleet.** Without TLS nothing but a fleet id keeps two fleets apart, and the obvious rule (refuse a different id once
both have data) locks out for good a wiped depot that has no peers: it founds a new fleet at once, and may take a write
before its trains redial.

| rule | how it failed |
|---|---|
| A random id, ranked by how much company it has had; a weaker claim is let in if its name is known | Both ways, in the independent check: it merged two fleets with a depot's name in common, and split for ever when a new train reached a wiped depot first. |
| The same, with former ids, and a reborn depot recognised by a disk younger than our last word from it (c064007) | Several wipes, a restore or a wrong wall clock defeat it: 4 of 100,000 seeds split, with the worst fault left out of them. With wipes and restores in every run and no names, 10 of 2,000. |
| A fleet is the set of its depots, each known by a hash of its name, address and peers | Chosen. None of the same 2,000. |

Our mistake, twice, was to keep the identity on the disk and then guess at what had become of it. Only its settings outlive
a wipe, so they must be the identity. Members pool their sets, and two replicas with data are strangers if theirs are disjoint.
This needs no clock and no memory of who was met when, and takes half the code.

**Why it cannot split.** A depot founds a fleet only after hearing from all the peers that it lists, and they from theirs. So every founding
includes the depots at the end of those lists (the hub of a star; everyone in a mesh, ring or chain). Every member with data descends from
some founding, and so has those depots in its set, whichever disks were wiped or restored since.

**What no rule can do.** Wipe a lone depot, let it take a write, back it up, put its first disk back for a while, and restore
the backup: its trains now meet a depot of the right name and address, with unknown data, that ran while theirs did. Another fleet's depot with
the same settings sends them exactly the same bytes, so we must refuse both or neither, and promise 4 says neither. A test of ours used that very sequence to
*demand* a refusal. It now demands convergence, and the namesake that must be refused has an address of its own.

**The price.** Two fleets with no TLS and no `--fleet` merge if a train is sent to the wrong one and they have a depot with identical settings, such as
a lone `depot-1` on `0.0.0.0:7500`. The second rule caught that if both had been running. And a lone depot that is wiped *and* given another
`--listen` address was a new fleet once it took a write. The independent check showed that this was a step back, so a member now also knows a depot
by its name at the address that it dials. Only if that changes too is it a new fleet. Under TLS, or with a name, neither applies, and the runbook uses both.
The set costs 8 bytes a depot in each greeting, and is bounded at 1,000 settings, past and present.
