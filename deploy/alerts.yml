# Prometheus alerts, for the job and the `role` label that prometheus.yml sets.
# Trains vanish into tunnels as a matter of course, so only the depots need be scraped: each knows the whole fleet.
# A depot that is cut off thinks more replicas silent than are, so a replica counts as silent only if every depot says so.
groups:
  - name: tideline
    rules:
      - alert: TidelineDepotDown
        expr: up{job="tideline", role="depot"} == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its trains fail over; see 'Replacing a depot'."

      - alert: TidelineDiskFull
        expr: tideline_disk_full == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} refuses writes. They resume by themselves once there is room."

      - alert: TidelineDiskFilling
        expr: predict_linear(tideline_disk_usable_bytes[1h], 6 * 3600) < 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "At this rate {{ $labels.instance }} runs out of disk within six hours."

      - alert: TidelineDepotNotCurrent
        expr: tideline_state{role="depot", state="current"} == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is cut off or behind, and so are its trains."

      - record: replica:tideline_silent_seconds
        expr: >-
          min by (replica) (tideline_fleet_silent_seconds)
          and count by (replica) (tideline_fleet_silent_seconds) == scalar(count(tideline_fleet_replicas{standing="silent"}))

      - alert: TidelineWritesOnOneDiskOnly
        expr: max by (replica) (tideline_fleet_unsent_writes) and replica:tideline_silent_seconds > 3600
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.replica }} went silent with {{ $value }} writes that no depot had. Do not wipe or retire it."

      - alert: TidelineReplicaSilent
        expr: replica:tideline_silent_seconds > 12 * 3600
        labels: { severity: ticket }
        annotations:
          summary: "No depot has heard from {{ $labels.replica }} for {{ $value | humanizeDuration }}. What it has written since may be on its disk only."

      - alert: TidelineDepotUnreported
        expr: count by (replica) (tideline_fleet_depot_unreported)
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} depots get no news from {{ $labels.replica }}, and cannot see its trains. It is down or cut off."

      - alert: TidelineDepotStraggling
        expr: count by (replica) (tideline_straggler)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.replica }} answers so late that {{ $value }} depots say current without waiting for its writes. Check its processor, disk and network."

      - alert: TidelineTrainCertificateExpiring
        expr: min by (replica) (tideline_fleet_certificate_expiry_seconds)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.replica }} ends at {{ $value | humanizeTimestamp }}; see 'Rotating certificates'."

      - alert: TidelineTrainDiskLow
        expr: min by (replica) (tideline_fleet_disk_usable_bytes)
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.replica }} has {{ $value | humanize }}B of disk left, which is under a tenth."

      - alert: TidelineTrainDiskFull
        expr: max by (replica) (tideline_fleet_disk_full)
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.replica }} refuses writes. They resume by themselves once there is room."

      - alert: TidelineTrainDamaged
        # A train may have mended itself days before it next reaches a depot.
        expr: max by (replica) (max_over_time(tideline_fleet_damaged[1d]) or time() - tideline_fleet_damage_found_seconds < 7 * 86400)
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.replica }} has recently held damaged data. Replace its disk; see 'When something is wrong'."

      - alert: TidelineTrainNotKeepingUp
        expr: max by (replica) (tideline_fleet_missing_writes > 1e6 and deriv(tideline_fleet_missing_writes[10m]) > 0)
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.replica }} falls further behind although it is linked: its link is too slow."

      - alert: TidelineReleasesDiffer
        expr: count(count by (version) (tideline_fleet_releases)) > 1
        for: 30d
        labels: { severity: ticket }
        annotations:
          summary: "The fleet has run {{ $value }} releases for a month. 'tideline fleet --all' says who runs which."

      - alert: TidelineBbrMissing
        expr: tideline_bbr_missing == 1
        labels: { severity: ticket }
        annotations:
          summary: "What {{ $labels.instance }} sends over a lossy link will crawl. Run deploy/allow-bbr on its host."

      - alert: TidelineTrainFallingOffTheLog
        expr: max by (replica) (tideline_fleet_seconds_until_snapshot) > 0 < 1800 and replica:tideline_silent_seconds
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.replica }} will need a snapshot unless it links within {{ $value | humanizeDuration }}."

      - alert: TidelineCatchUpCutShort
        expr: increase(tideline_broken_leases_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} dropped log that a catch-up still needed. Give its log more room."

      - alert: TidelinePeerTooOld
        expr: >-
          tideline_peer_version < ignoring(peer) group_left tideline_min_peer_version
          unless on (peer) tideline_peer_version >= ignoring(peer) group_left tideline_link_version
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.peer }} gets no writes from {{ $labels.instance }} until it is upgraded. Its own still arrive."

      - alert: TidelineDepotsOnDifferentVersions
        expr: count(count_values("version", tideline_link_version{role="depot"})) > 1
        for: 1d
        labels: { severity: ticket }
        annotations:
          summary: "An upgrade of the depots was left unfinished; see 'Rolling upgrades'."

      - alert: TidelineReplicasDiffer
        expr: increase(tideline_divergences_total[1d]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} and a peer hold the same writes, and show different records; see 'Replicas that differ'."

      - alert: TidelineDiskReturnedBadData
        expr: increase(tideline_scrub_log_faults_total[1d]) > 0 or max_over_time(tideline_salvage[1d]) == 1 or time() - tideline_damage_found_seconds < 86400
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} found damaged data, and mends itself. Replace its disk."

      - alert: TidelineDamageNotMended
        expr: tideline_store_damaged == 1 or tideline_salvage == 1 or tideline_damaged_files > 0
        for: 1h
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} needs a peer that holds its writes; see 'When something is wrong'."

      - alert: TidelineFilesUnderreplicated
        expr: tideline_underreplicated_files > 0
        for: 1d
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps {{ $value }} files that a full or absent depot should keep too. Fix or retire that depot."

      - alert: TidelineScrubBehind
        # The second part is for a replica that was running a week ago, and has not finished a pass since.
        expr: >
          time() - tideline_scrub_completed_seconds > 7 * 86400
          or (tideline_scrub_bytes_total and last_over_time(tideline_scrub_bytes_total[1d] offset 7d)
            unless last_over_time(tideline_scrub_completed_seconds[7d]))
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has not read all of its store for a week. Raise its scrub-rate."

      - alert: TidelineReclaimingHeldBack
        expr: tideline_reclaim_overdue_seconds > 2 * tideline_reclaim_after_seconds
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is keeping old removals, so its store grows. See reclaiming.held_back_by in its status."

      - alert: TidelineClockAhead
        expr: max(tideline_stamps_ahead_seconds) > 60
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Wall clocks differ by {{ $value | humanizeDuration }}. Look for clock_skew_millis in the depots' status."

      - alert: TidelineCertificateExpiring
        expr: tideline_certificate_expiry_seconds - time() < 30 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 30 days; see 'Rotating certificates'."

      - alert: TidelineDepotLacksRevocation
        expr: tideline_revoked_certificates{role="depot"} < scalar(max(tideline_revoked_certificates))
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} would still let a revoked replica in. Copy revoked.pem to it; see 'A stolen train'."

      - alert: TidelineRevokedCertificateInUse
        expr: increase(tideline_refused_as_revoked_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "A replica with a revoked certificate is trying to link with {{ $labels.instance }}, whose log has its address."

      - alert: TidelineSecurityFilesUnusable
        expr: tideline_security_files_unusable == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} ignores its new certificates or tokens, and would not restart. Its status says why."

      - alert: TidelineSlowWrites
        expr: histogram_quantile(0.99, rate(tideline_write_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Writes on {{ $labels.instance }} take {{ $value | humanizeDuration }} at p99. Look at its disk."
