# Stored files and bad disks

## The problem

The log has three rules for a bad disk: a refused read is not damage, damage is mended from what survives, and no one bad sector stops a start. Stored files had none of them. `FileChunks.read` gave null for a missing chunk, a wrong one and a refused one alike, and the simulator only ever flipped bits in files. A model tester found five bugs with a library that makes file calls fail: [N937](bugs/N937-passing-read-error-makes-a-depot-call-its-only-copy-sent.md), [N939](bugs/N939-flipped-bit-in-a-photos-hashes-loses-the-intact-photo.md), [N943](bugs/N943-passing-read-error-makes-a-sound-photo-gone.md), [N944](bugs/N944-another-files-bytes-are-served-as-a-photo.md) and [N946](bugs/N946-unreadable-folder-of-files-stops-a-replica.md).

## When a refusal becomes damage

These were weighed on paper, and only the last was built.

| option | verdict |
|---|---|
| At once, as before | Each passing error renames a copy, raises the alert, and deletes a train's cached photo in a tunnel. |
| Never | A real bad sector would never be repaired from a peer, and the depot would go on counting as a copy. |
| After 30 s, as for the log | A reader of a depot with one bad sector would get 503, since a call waits for 10 s by default. |
| **After 3 s, with nothing deleted** | Chosen. Doubting a copy is cheap and is undone by itself, so the wait can be short. |

A doubted copy keeps its bytes. A cached one becomes partial, where it used to be deleted. A survey that met a refusal is made again when somebody next wants the file, but no sooner than ten times its own length, so a 4 GiB copy with a bad sector takes at most a tenth of the lane.

A copy that could not be looked for, as when no descriptor is free, used to be given the name `.damaged` in memory only. The repair then made a second, empty file of that name, and the count of damaged files went wrong. Such a copy is now looked for again at each use.

## The sweep

`FileDamageTest` runs eight faults against three parts of a file, for four kinds of copy, which is 96 cases. The old code failed 60 of them. A reader asks five times a second throughout, since N943 showed only while the file stayed in memory.

The sweep found a bug in the first version of this fix. A copy with no readable list fetched the list from a peer, stored it, and was surveyed again. If the disk still refused the list, that went round for ever, and the reader was never answered. There is now one such survey at most.
It also found an older bug of the same shape. A damaged copy that could not be written to fetched its list over and over. Its readers are now served through memory, as at a replica that stores no copy.
