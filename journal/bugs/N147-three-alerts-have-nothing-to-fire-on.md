# N147. Three alerts cannot fire in the cases that they describe

Status: open

Scripts: `three-alerts-have-nothing-to-fire-on`

Found by: a model that tested the code that followed d8a37b6d, on real processes.

## How it showed

The script polls a depot ten times a second for the series that each rule in `deploy/alerts.yml` names. It runs no Prometheus. In each case below, none of them rose above zero.

## Cause

| alert | the case | why no series shows it |
|---|---|---|
| `TidelineDiskReturnedBadData` | A depot repairs wrong bytes in its log at its start. | `DamageAtStart` counts nothing. |
| `TidelineTrainDamaged` | A train sets its log aside and refills it in a tunnel. | `Server.watchHealth` reports only the present, so the depot never hears. |
| `TidelineScrubBehind` | The scrub has never finished a pass. | `Metrics.scrub` omits `scrub_completed_seconds` until one ends. |

## What is left to try

No fix has been tried, for lack of time.
