# N60. A depot in a chain says `current` too early

Status: mended

Found by: random simulations, whose traces a model read.

## How it showed

A depot that is not linked to every other, or a train, said `current` for a moment while its own depot lacked a backlog.

## Causes, mends and tests

| cause | mend | test, which failed without the mend |
|---|---|---|
| A backlog that grew on a new link was passed on at once by the first depot only. | A relayed target that has grown is passed on at once too. | `LastingTargetsTest.aBacklogThatGrowsOnANewLink…` |
| Steady growth was told twice a second. In between, a peer could meet the target that it had been told. | A depot is told as soon as its link has room. Telling it only once the teller has logged the earlier target also passes the test, but misses writes that reach the peer another way. | `FreshnessTest.aDepotTellsHowItsBacklogHasGrown…` |
| Two links came up at once, and a target was relayed before its holder had dated it, or under the date of a slow clock. The receiver took it for an earlier run's. | A target does not lapse while a linked depot hears its run. | `LastingTargetsTest.norDoesItAtADepot…` |
| A depot that loses its link to a holder has not been sent that holder's targets by others. | It shares the state of a peer that was catching up, until that peer can know of the lost link. | `LostLinkTest` |
| That wait ran out while the link to the peer was silent too. The peer's queued heartbeats then counted, though it had yet to hear of the lost link. A model found this when a change of timing made `LostLinkTest` fail. | The wait begins again when a silent peer is heard again. | `LostLinkTest`, on its first seed |
| A depot that was overdue with a position in a peer's log, and with no map, named no lag. | A train shares its depot's `catching-up`. | `FreshnessTest.aTrainIsNotCurrent…` |

The mends for a lost link and for an overdue position, and their tests, come from the unreleased work that ends at f4bca686, as does the first test.

## Cost

A depot that is behind sends about one target a second for each holder, to each depot that does not hear that holder. That was not measured on a large hub. A depot that loses a link says `catching-up` for up to 2 s if another peer is behind, and again when such a peer ends a silence.

The wait still goes by time and not by an acknowledgement, so a link that is blocked only towards the peer may outlast it. That was not tried.
