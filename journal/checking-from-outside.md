# Checking five promises from outside, for 2,400 replicas

**The problem.** The rig may not trust a replica's digest or counters, and may have no coordinator. Ten minutes of the
full fleet is 18 million writes applied 2,400 times. No record can hold that.

| option | record for the full storm | sees | verdict |
|---|---|---|---|
| every request and answer, checked against a model | gigabytes of writes alone (estimated, not built) | all, but only where someone reads | left to the simulator, which has the model |
| compare final exports | a line a replica | no hole that heals, no early `current`, no loss that all share | kept, as one check of eleven |
| follow every change feed | small, but 72 million events a second to parse | every tick | kept, for small fleets |
| probes, beacons and ends mixed into the load | 23 kB a replica | holes, losses and false `current`, by sampling | kept, at every size |

Probes are never overwritten, so a scan is a set, and a set with no holes is two numbers. Beacons hold their own send
time, so one read gives lag, state and the evidence for that state at one instant.

**The hard one was `current`.** From outside nobody knows which depot a train is linked to, or when. The check asks
instead whether *any* depot could vouch for the answer, using only what that depot had shown its own clients. That errs
toward the replica: it cannot see a `current` that is early by less than about a second of writes.

**Does it fail when it should?** `bin/plant-bugs rig scenarios/smoke.rig`, one run each:

| planted bug | what broke |
|---|---|
| early `current` | 20 answers marked current that no depot could vouch for |
| reused tick | tick 15 was acknowledged after tick 148; the replica then stopped itself |
| skipped block | 42 scans with a hole, and two exports that differed |
| snapshot drops local writes | no replica ever saw all the last writes |
| late cutoff | 7 jumps in the change feed, such as from tick 203 to 3,215. **Nothing else noticed**: the data converged |
| no fsync (`power-cuts.rig`, five real power cuts) | 2,244 scans in which a writer lacked what it had acknowledged, and thousands of probes lost for good. `kill -9` cannot show this one |

**Wrong guesses.**
- We first judged the change feed not worth following, since merging is idempotent. It is the only check that caught the
  late cutoff.
- The first feed follower asked with a wrong parameter, got a 400 and checked nothing, in silence. The test caught it
  only because it demands that every claim was checked at least once. A claim with no checks now prints as `unseen`.

**A proxy can be too kind.** The easy way to model a dial into a cut link is to hold
it, and release it at the heal. That makes reconnection instant whatever the replica does, so the proxy lets it through
only at the next whole second, as a repeated SYN would be. One kindness remains: it loses no packets, so a shaped link is
smoother than a radio.
