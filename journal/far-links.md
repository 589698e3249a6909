# Far links, shares and stragglers

## The problem

Release 0.4.0 collapsed with 60 depots and 2,340 trains. All depots left `current` within 8 s of the first write, and none came back. Profiles and `tideline simulate load` showed these causes in the code that decides the state:

1. A depot that was behind looked at every target on every link in each turn, with a linear search.
2. A depot that missed a peer for 2.5 s told all 59 others, who then relayed that peer's targets to it. Each depot sent about 300 targets a second.
3. Lags echoed. After a milder overload the median depot had no target, yet each waited on another's relayed lag.
4. Each of 59 targets was a whole map, so a save had up to 1.3 MB of them.
5. One slow depot was worse than a dead one, since everybody waited for what it announced.

[The protocol](../docs/protocol.md#large-fleets) gives the rules that answer these.
