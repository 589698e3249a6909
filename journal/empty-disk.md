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

Our first rule ranked ids by how much company they had had, and let a weaker claim in if its name was known. We knew of one
hole, and wrote it down rather than closing it. The independent check then failed the rule both ways:

| case | should | first rule | now |
|---|---|---|---|
| A wiped lone depot takes writes | rejoin | rejoined | rejoins |
| The same, and a new train reaches it first | rejoin | **split for ever** | rejoins, and so does the new train, at any depot |
| Another fleet of depots, one with a familiar name | be refused | **merged** | refused, if it was founded in another way or ran at the same time |

What tells a reborn depot from a namesake is time: its disk is younger than our last word from that name. A fleet also
remembers its former ids, for members who were away when it changed. One case cannot be decided by any rule: a namesake,
founded in the same way, after we last heard the real one. It is let in. And the rule can still be defeated: with a
peerless depot wiped and restored at random, 7 of 4,000 simulated runs split for good. So none of it applies under TLS, where
the authority says who belongs, or with `--fleet NAME`. The runbook uses both.
