# Looking outside a virtual machine before each commit

## The problem

A machine that is reverted with its memory gives used tags to new writes ([L17](bugs/L17-reverted-machine-reuses-tags.md)). [The repair](forks.md) compares writes afterwards, and each round of attacks found another shape of fleet in which it lost one. No rule of the protocol can prevent the reuse, since the machine's memory, boot id, random numbers and clocks all go back. Only something outside the machine can tell.

## The signals

| signal | verdict |
|---|---|
| The generation counter of Linux's vmclock device. | **Used.** The hypervisor changes it before the guest goes on, and reading it is one load from a mapped page. |
| The same page's disruption marker. | **Used, for a new clock only.** It also changes at a live migration, and a roll call would make a depot wait for trains that are switched off. |
| A gap in which the replica did not run. | **Used.** A hypervisor may put the wall clock and the steady clock forward together, and the old test compared only those two. |
| The host's time, from `ptp_kvm` or `ptp_vmw`. | Not built. It costs a call into the hypervisor for each commit, and no file can stand in for such a device, so it would have shipped untested. It is the next step for hypervisors without vmclock. |
| The uevent of the VM generation id. | Not built. It comes some time after the guest has resumed, so it only narrows the gap. |

We had no hypervisor to try. The layout is from the kernel's `vmclock-abi.h`, the change that added the counter to it, and its driver. `VmClockTest` fills a file field by field, and the replica maps that file.

## Where to look

Looking before a commit is not enough, since a snapshot can fall between the look and the making of the writes, which reads the store. So `LogWriter` looks again once the writes are made, and makes them anew under another clock. A machine that is reverted to a later moment logs the very same writes under the same tags. Salvaged lines and the copies of a fork's repair have no second look.

Three things that we had not planned for:

- **Two reverts to one snapshot give the same generation.** Firecracker adds one to the saved number. The new clock's id must differ all the same, and so must the disk id of the roll call, or the first call's answers would end the second. Both are salted with a seed from the kernel and the nanosecond clock. Java's usual `SecureRandom` keeps a buffer, which is reverted too.
- **A request that was queued at the snapshot was answered long ago.** Under the old clock its second save had the same tag. Under a new one it would be a second write, which could undo a later delete. It is not saved, and gets 500. We first answered 503 and "send it again", but a model that read this pointed out that a client inside the machine is reverted too, and would obey. One that the replica has yet to read at the snapshot is refused only if it has a key.
- **The loop may take half a second to notice.** So the state and the [retry window](retry-window.md) read the counter themselves.

A look takes 125 ns, and a commit has two. Reading the counter alone, as each request does, takes 3 ns. Both were timed in a loop on the stand-in file.

## Bounding false alarms

An overloaded replica has gaps too, and each clock stays in the lineage of all 2,400 members.

| rule for gaps | clocks from a replica that stalls for 10 s at a time, in 30 days | a revert by an hour |
|---|---|---|
| Every gap over 2 s counts. | 259,200 | seen |
| At most eight a day. | 240 | missed once the day's are spent |
| Each counted gap doubles the least, and each day halves it. | **32** | seen |

Only the last row was run (`RevertDetectorTest`), and the others are arithmetic. A daily restart opens as many. A jump of the wall clock alone still opens a clock each time, as it did before.

## The default

The kernel lets only root read the device, and the service has a private `/dev`, so a udev rule is needed in any case. The rule also gives the device the name that the replica looks for. A test or a trial therefore never opens the device of the machine that it happens to run on.

## Tests

`SignalledRevertTest` has the case that the repair cannot mend, in which the first set has left no trace and the writer restarts. A quarter of the simulator's random reverts have a signal, and `Revert` then fails if any tag names two writes. Each case of that test failed with its rule taken out. No test shows the need for the salt in a clock's id, because the simulator cannot set the steady clock back. Nor does one place a sign inside a blind commit, an admission or a draft.
