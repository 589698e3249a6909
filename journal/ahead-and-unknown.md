# Why "ahead" and "unknown" start a reverse delta

**The problem.** In the systems that we started from, a requester that holds something the source lacks is broken, and
gets a full copy. Here it is every returning train: the crew went on writing. If it also restarted, its clock is unknown.

| option | why not |
|---|---|
| A snapshot, as Qdrant does | It cannot help. The source still lacks the train's writes afterwards, so the next verdict is the same. |
| Upload first, then ask again | Correct, but serial, and a train that keeps writing is ahead again by the time it asks. |
| Serve what is missing, and run a second stream the other way | Chosen. |

These were settled by argument, not by measurement: the first never ends, and the second is the third with extra waiting.

So each end of a link requests from the other, and the two verdicts only report what the other stream will do. The one
verdict that changes what is sent is `below-cutoff`, and it is tested first: a train can be a million ticks ahead on its
own clock and still lack one truncated write.

**What this uncovered.** The reverse stream goes in the train's log order, because the train's writes may depend on
writes that this depot lacks. So a depot that has been cut off would be sent the same backlog by every train that reaches
it, and a returning depot by each of its neighbours. The ruling therefore says how many of the missing writes are not the
source's own, and a replica takes only one such backlog at a time (`CatchUpPermit`). A train with nothing but its own writes never
waits for the turn.
