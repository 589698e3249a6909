# The names and packages of `sync`

## The problem

A review found that `sync` used private words, that rare recoveries ran through its ordinary packages, and that a link could be extended in two ways. Scopes and files were about to add to all three, so it was restructured first.

## What changed

| before | after |
|---|---|
| level (of a disk), `withholdsWord` | bootstrapped, `isMapIncomplete` |
| memo, mend, fellow, run (of a depot) | metadata, repair, peer depot, boot and boot id |
| receipt, in three meanings | idempotency record, `ParcelAck`, sync marker |
| `tick` (the timer), `Replica.settle` | `onTimer`, `advance` |
| forks in `commit` and `link` | the packages `fork` and `forkcheck` |
| the outbox's writers and `Confirmations` in `commit` | in `custody` |
| `Confirmations` made and handed out four other objects | `Replica` makes them, and `UnverifiedClaims` has the tags that await comparison |
| tests of both ends' roles | questions to a `LinkKind` |
| seven exchanges wired into `Session` by hand | each is a `LinkFeature` that registers its messages |

A script made the renames on Java's tokens, so no string changed. File names, flags, metrics and messages therefore keep the old words. Thirty fixed seeds of each of four kinds took exactly the same steps before and after: 1,705,882 plain, 1,640,331 with damage, 1,293,658 with revocations and 1,663,479 with the wider faults.

## What it cost, and what is left

- It removed no lines. Handing out the parts of `Confirmations` lengthened twenty constructors.
- Three features override `onWritable` to do nothing, only because pumping them there would have changed the order of messages.
- Scoped trains did not become kinds of link. Their code asks `Peer.isScoped`.
- Blind writes are still in `commit`, since `LogWriter` and `BlindWriter` share the types of a request. `Environment` is as wide as before.
- A boot id is still called `instance` in `Hello` and the fleet's reports.
