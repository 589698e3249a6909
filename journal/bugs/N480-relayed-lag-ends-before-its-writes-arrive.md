# N480. Under version 6, a relayed lag ends before its writes arrive

Status: open

Found by: a model that traced `--revocations` seed 865142281339 on 47f3085c. It was not shown on real processes.

## How it showed

Four depots in a row spoke link version 6, as they do during an upgrade. `depot-3` had lacked writes of `depot-4` for over 20 s, and `depot-2` had passed that lag on to `depot-1`. Then `depot-3` caught up, while `depot-2` was still taking a snapshot from it. `depot-1` said `current` 571 ms later, without those writes.

## Cause

Version 6 passes on no targets, so a depot relays a lag only for as long as its peer reports it. The peer stops as soon as it has the writes itself. The map that names them is not urgent, so they get the grace of live writes. Until that map falls due, the depot in between can name no lag. It may say `catching-up`, as it did here, but the next depot goes only by its lags.

[N312](N312-snapshot-ends-a-lag-under-version-6.md) closed this gap only for a lag that a snapshot ends. Here a delta ended it. The snapshots in the trace were our first lead, but the test needs only a slow link.

## What is left

This change to `PreviousStates` has not been applied, because the code was frozen. A depot sends an urgent map ahead of the heartbeat that ends its lags, so that its peer has a lag of its own to tell.

```diff
     private boolean isBehindOrOffline;
+    private boolean hasToldLags;
@@ statusFor
+        if (env.isDepot() && session.isDepot() && hasToldLags && lags.isEmpty()) {
+            session.told().sendMap(true);
+        }
+        hasToldLags = !lags.isEmpty();
         return new PeerStatus(report.serving(), report.cutOff(), wantsStream, told, radiusFor(report), root);
```

We tried it on 47f3085c. When it was switched on only from 62 s, the seed unfolded as before up to that map. `depot-2` then went on reporting a lag, `depot-1` waited for the writes, and the run was clean. When it was on throughout, the seed and the test below passed. So did `LastingTargetsTest`, `BacklogTest`, `FreshnessTest`, `LetOffTest`, `LostLinkTest`, and 60 seeds with `--revocations` from 774448157451.

By reading, it has one cost and two limits. The urgent map names live writes too, so during an upgrade a depot can say `catching-up` for want of them, and they become a target. It does not help if the depot whose lag ends runs an earlier build. It also sends no map when one lag ends while another lasts, which could leave the same gap if the peer does not share the other.

## Test

`RelayedLagTest` is expected to fail. The same script passes at the newest link version.

## Unfinished work

[This patch](../attempts/N480-N415-N418.patch) has a fix that was still being tested when the code froze. It has not been merged, and is no failed attempt.
