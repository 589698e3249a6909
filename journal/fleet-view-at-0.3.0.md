# The fleet at a glance, as built in release 0.3.0

This is the long form of [the manual's page](../docs/fleet-view.md), with the thresholds and rare cases, as it stood at `2329f324`.

With sixty depots, nobody can open sixty pages to find the one train that has not been heard from. So every depot knows the whole fleet, and any of them answers for it:

    tideline fleet --url https://depot-1:7400

The same facts are on a depot's status page, at `GET /v1/fleet`, in both clients as `fleet()`, and in the depot's metrics. A change shows everywhere within ten seconds, and a restart forgets nothing.

![A depot's page, with 2,400 replicas](../docs/fleet-view.png)

Two depots and one train in that picture were real processes. A stand-in sent them the reports of the other 58 depots.

## Reading it

| standing | means |
|---|---|
| `current` | A depot has heard from it in the last five seconds, and it says that it is current. |
| `behind` | It is linked, and is catching up or restoring. `missing_writes` says how much it has yet to be sent. |
| `silent` | No depot has a link to it. `last_seen_seconds` says for how long, and `seconds_until_snapshot` roughly how long the log will still cover its gap. |
| `uncertain` | It was linked when news from its depot stopped. That depot may be down, or may be serving it happily on the far side of a broken link. |

For a replica that is not linked, `state` and `unsent_writes` are as last heard. A train in a tunnel goes on writing, and no depot can know how much. So never wipe a silent train because its count is 0.

`unreported_depots` names the depots that this one gets no news from: those that are down, cut off from it, or of release 0.1.0. A train that has only ever used such a depot may be missing from the list.

A scrapped train or depot stays silent for ever, until you run `tideline fleet --retire NAME` on any depot, with an `admin` token. Nobody waits for it from then on. It is listed again if it ever links, or if the depot that retired it is revoked, and had told one that does not list it as a `peer`: that depot may have been a thief.

## Metrics

Only depots need be scraped. Each repeats the whole fleet, so a replica has series of its own only while it needs a look.

| metric | label | gives |
|---|---|---|
| `tideline_fleet_replicas` | `standing` | how many there are |
| `tideline_fleet_releases` | `version` | how many run that release |
| `tideline_fleet_silent_seconds` | `replica` | for one that is not linked, since when |
| `tideline_fleet_seconds_until_snapshot` | `replica` | for one that is not linked, until it falls off the log |
| `tideline_fleet_missing_writes` | `replica` | for one that is behind, by how much |
| `tideline_fleet_unsent_writes` | `replica` | for one that has any, how many |
| `tideline_fleet_depot_unreported` | `replica` | 1 for a depot that this one gets no news from |

[alerts.yml](../deploy/alerts.yml) counts a replica as silent only if every depot says so, since a depot that is cut off thinks that all the others' trains are gone.

## How it works

None of this is in the records or the log. It bears on a replica's state only through retirements, and by saying whom one that is [restoring](../docs/protocol.md#heartbeats-and-the-state) must wait for. It works as link-state routing does.

1. Each run of a depot keeps one *report*, with a *sighting* of itself and of each replica that it has met. Only that run changes the report, and it numbers the changes.
2. Twice a second it sends any changes to each depot that it is linked to. A change of state goes at once, and a mere change of a count after four seconds. A fleet at rest sends nothing.
3. A depot offers a third's report to any peer that has no link to that third. The peer asks one of those who offered, so chains of depots work and nothing arrives many times.
4. A report is *live* while a chain of reported links leads to its depot. Only a live report can make a replica `linked`, so a dead depot's trains do not stay so.
5. Of all the sightings of a replica, a live link counts first, and then the most recent. Messages carry ages and never times, so wall clocks need not agree.
6. A depot saves all the reports in `log/fleet`. After a restart it begins a new report, and *inherits* any that is in its name and is not live, whether from that file or from a peer. Everybody then drops the old one. So a depot with an empty or old disk gets back what it knew.
7. A thief that calls as a depot can forge a third's report. So after a revocation, and at each start once there has been one, a depot fetches every third's report afresh from the peer that is nearest to its author, and passes none on until then.

[The journal](fleet-view.md) has what it costs and the designs that lost, and [limits.md](../docs/limits.md#the-view-of-the-fleet) what it cannot know.
