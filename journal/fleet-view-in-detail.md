# The fleet at a glance, in detail

These passages were shortened or left out when [the manual's page](../docs/fleet-view.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases. [The form at release 0.3.0](fleet-view-at-0.3.0.md) is longer still.

In that picture, two depots and one train are real processes, and the rest are simulated.

## Metrics

Scrape only the depots. Each depot reports the whole fleet, and a replica has series of its own only while it needs attention.

## How it works

The view spreads as in link-state routing, outside the records and the log. Each depot keeps a numbered report on the replicas that it has met, and sends any changes to the other depots twice a second. Depots relay reports for those that have no direct link.

A report counts as live only while a chain of links leads to its author, so a dead depot's trains do not stay `current`. Reports carry ages in place of times, so wall clocks need not agree.
Each depot saves all reports in `log/fleet`, and a depot with an empty disk gets its own report back from its peers. After a revocation, depots fetch relayed reports afresh, since a thief could have forged them.

Health travels separately, and the latest report of each replica wins. Depots keep it only in memory, so if all of them restart at once, a silent train's health is unknown until it links again.

See also [the limits](../docs/limits.md#the-view-of-the-fleet) and [the full rules](fleet-view-at-0.3.0.md).
