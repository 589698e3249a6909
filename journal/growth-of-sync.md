# How `sync` grew in release 0.5.0

A review of release 0.4.0 found `sync` hard to live in at 42,406 lines, and asked what each new feature would add to it. At `df9984c0` it had 48,364 lines, which is 5,958 more, or 14%.

**Method.** These are physical lines under `sync/src/main`, comments included. `git log -M --numstat 7f750409..df9984c0 -- sync/src/main` gives each of 107 commits' net change, and a model put each commit in one row by its subject. A commit that did two things counts wholly in one row, so the rows are rough, but their sum is exact.

| cause | net lines | commits | the largest |
|---|---|---|---|
| scopes, with the index of key ranges | +2,293 | 28 | `f022a87d`, `e4b39520`, `ba2aa866` |
| fixes of lost writes and wrong answers | +1,767 | 22 | `9ed49a33`, `f2a94f9f`, `7f6953ca` |
| large fleets: far links, stragglers and the tree | +1,413 | 23 | `9e28fdb8`, `7e6e0ac2`, `a2647e32` |
| cheaper storms and live streams, and quicker waits | +534 | 15 | `f8c46c15`, `978a5429`, `ed2d1830` |
| restructuring | +533 | 5 | `b602452c`, `556bf20e`, `54bc668b` |
| a train's choice of depot | +361 | 4 | `7ad0adfc`, `28c4a097`, `9581d76c` |
| files | +355 | 1 | `e421c8eb` |
| counters and sets | +87 | 1 | `8d967f72` |
| users | +45 | 3 | `ca376656`, `ecdb2454`, `42d867d1` |
| tablets, mirrors and rules | +42 | 3 | `20d11b4f`, `42d85055`, `27a19046` |
| dropping links with builds before 0.4.0 | -1,472 | 2 | `8c7785b7`, `d2e45767` |

From there to `ec04b2b2` it gained 433 more lines: 260 for fixes, and 173 for sending scoped trains [the stored ranges](stored-ranges.md) and letting them change depot.

**What it shows.**

- The features that only use replication cost `sync` little. Files, counters, users, tablets, mirrors and rules together added 529 lines, because they live in `files`, `record`, `server` and the clients. Files needed a seam, the package `extension`, which is 305 of those lines.
- Scopes could not stay outside, since they change what a map means. Only 1,269 of their lines are in their own package, `slice`. The rest are spread over the packages that they touch.
- Fixes cost nearly as much as scopes. Most of the large ones add a wait, such as hearing from every holder before a loss is accepted, and each wait needs its own saved state and messages.
- [The restructuring](names-and-packages-of-sync.md) added lines, where the review had expected it to remove about 250. It did shrink `commit`, the ordinary write path, from 5,820 lines to 3,420, by moving forks and custody out.
- Only dropping a promise made the module smaller. [Not linking with older builds](older-builds.md) removed 1,472 lines.
