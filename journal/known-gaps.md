# What a replica knows that it lacks

**The problem.** The state was worked out from the open links alone. A replica that had been told of 8,000 writes, and had got half, said `current` once that link broke. An empty depot with no `--peer` said it at once.
Ten bugs had this one root (W3 to W10, W17, L2). The opposite fault is as real: a first trial of stricter rules left healthy fleets `restoring` for good.

**The account.** `KnownGaps` is saved at the end of `memo`. It has a *doubt* about the disk (none, damaged, or unknown), and *claims*. Each names writes, and the run and the certificate of the peer that holds them.

| claim | is made when | and meanwhile |
|---|---|---|
| a backlog | a depot links with more than is here, or a later map falls due while that depot is still heard | the replica is not `current` |
| a relayed backlog | it has shared a depot's lag for 2 s | it is not `current`, until that depot withdraws the lag |
| a train's backlog | a train links with a depot or a neighbour that is restoring | restoring does not end, unless this is a new depot that has a sound depot's word |
| own writes | any handshake shows writes of this replica's that it lacks | it is `restoring` |
| lost writes | its own disk names writes that it lacks, whoever made them | it is `restoring` |

A claim ends when its writes are readable. A peer's also lapses when that peer links again, is retired or is revoked, or when a depot has seen another run of it and is owed nothing. `accept-loss` ends them all.

**Restoring** also needs somebody's *word* that there is no more, since an empty disk cannot name what it lacks. [The protocol](../docs/protocol.md#heartbeats-and-the-state) says whose.

| choice | what lost, and why |
|---|---|
| Only maps that fell due while their sender was heard | Every map: a depot that dies under load would be owed its last second for ever. |
| A late train is told what one position stood for | A claim with no map, which a dead depot could never pay. Or the next map, which has writes too fresh for anyone else to hold. |
| Only another *run* of the holder lets a replica off | "Its present depot is linked to the holder": that link may be a dead one that has yet to time out. The same run cannot have lost anything, so its writes will come. |
| A stalled depot sends a map of what it is late for | Passing on every lag, which lets one late depot mark a whole mesh. Or one witness alone, which a travelling train can bring. |
| The sender marks a map that must not be restored from | The receiver joining an old map with a new heartbeat, which are facts of two moments. Older trains honour the mark too. |
| Lags for absent depots are told only when there are no others | Marking them by their witness, which a live lag often shares. They must not keep new trains `restoring`, and must not hide a lag that should. |
| A claim of own writes stays until restoring ends | A flag for "this disk is old", which a thief could raise and which would outlast its revocation. |
| Retirement lives in the view of the fleet | A saved list of names, which nothing lifts at a depot that never links with the name's next bearer. |

Four of these are a reviewer's corrections of the first design, made before any code was written.

**The simulator** now holds the state against the ledger. `StateAudit` keeps what each peer really held at its handshake, beyond the end of that link. `FreshnessAudit` holds `current` against what depots up to three links away really showed.
An empty depot is no longer excused, only one depot has `--new-fleet`, and a third of the runs heal with the writes stopped. `Operator` runs `accept-loss` only where the replica waits for a write that is on no disk,
or for a gap that nothing names, or where no sound replica is left. Any other fleet that is not current within the minute fails.

**The price.** The survivor of two depots, and its trains, say `offline` until the dead one is retired, and a new train there stays `restoring`. A depot that dies while it sends a backlog that nobody else has keeps the fleet `catching-up` until it is back or retired.
A lone depot that is restored from a backup needs a sound train or `accept-loss`. A link that brings a backlog costs two small saves of `memo`. The protocol has six more messages, in version 4.
