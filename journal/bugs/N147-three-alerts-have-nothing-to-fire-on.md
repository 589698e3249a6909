# N147. Three alerts cannot fire in the cases that they describe

Status: mended

Found by: a model that tested the code that followed d8a37b6d, on real processes.

## How it showed

A script polled a depot ten times a second for the series that each rule in `deploy/alerts.yml` names. It ran no Prometheus. In each case below, none of them rose above zero.

## Cause

| alert | the case | why no series shows it |
|---|---|---|
| `TidelineDiskReturnedBadData` | A depot repairs wrong bytes in its log at its start. | `DamageAtStart` counts nothing. |
| `TidelineTrainDamaged` | A train sets its log aside and refills it in a tunnel. | `Server.watchHealth` reports only the present, so the depot never hears. |
| `TidelineScrubBehind` | The scrub has never finished a pass. | `Metrics.scrub` omits `scrub_completed_seconds` until one ends. |

## Fix

A start that repairs something or sets it aside saves the time in `damage-found`, and `tideline_damage_found_seconds` shows it. A train sends that time with its health, so depots show it as `tideline_fleet_damage_found_seconds`, and the alert fires for a week. A counter was rejected, because it would be above zero at the first scrape after a start, and so need never increase.

`TidelineScrubBehind` now also fires for a replica that was scraped a week ago, and has shown no finished pass since. That needs eight days of history in Prometheus.

## Test

`RepairedDamageTest` covers the two new series. `deploy/alerts.test.yml` has a case for each alert, and all three fail with the earlier rules. It needs `promtool`, which CI does not run. These replace the script, whose first two cases pass. Its third still failed, because it wanted a series above zero, and the rule needs only that the series exists.

## Cost

The data folder has one more small file, and a replica's health has field 6, which a depot of an earlier release does not pass on. A store that is set aside for any reason counts as damage, as it did before. A train does not report what its scrub repairs in its log while it runs.
