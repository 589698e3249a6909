# Checks the alerts about the fleet, with only depots scraped: promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'tideline_fleet_replicas{instance="depot-1", standing="silent"}', values: 1x5 }
      - { series: 'tideline_fleet_replicas{instance="depot-2", standing="silent"}', values: 2x5 }
      # Both depots miss train-1.
      - { series: 'tideline_fleet_silent_seconds{instance="depot-1", replica="train-1"}', values: 20000+60x5 }
      - { series: 'tideline_fleet_silent_seconds{instance="depot-2", replica="train-1"}', values: 20000+60x5 }
      - { series: 'tideline_fleet_unsent_writes{instance="depot-1", replica="train-1"}', values: 7x5 }
      - { series: 'tideline_fleet_seconds_until_snapshot{instance="depot-1", replica="train-1"}', values: 600x5 }
      # Only depot-2, which is cut off, misses train-2.
      - { series: 'tideline_fleet_silent_seconds{instance="depot-2", replica="train-2"}', values: 20000+60x5 }
      - { series: 'tideline_fleet_unsent_writes{instance="depot-2", replica="train-2"}', values: 3x5 }
      - { series: 'tideline_fleet_seconds_until_snapshot{instance="depot-2", replica="train-2"}', values: 600x5 }
    alert_rule_test:
      - eval_time: 5m
        alertname: TidelineWritesOnOneDiskOnly
        exp_alerts:
          - exp_labels: { replica: train-1, severity: ticket }
            exp_annotations: { summary: train-1 went silent with 7 writes that no depot had. Do not wipe or retire it. }
      - eval_time: 5m
        alertname: TidelineTrainFallingOffTheLog
        exp_alerts:
          - exp_labels: { replica: train-1, severity: ticket }
            exp_annotations: { summary: train-1 will need a snapshot unless it links within 10m 0s. }
  - interval: 1m
    input_series:
      - { series: 'tideline_fleet_certificate_expiry_seconds{instance="depot-1", replica="train-1"}', values: 86400x40 }
      - { series: 'tideline_fleet_certificate_expiry_seconds{instance="depot-2", replica="train-1"}', values: 86400x40 }
      - { series: 'tideline_fleet_disk_usable_bytes{instance="depot-1", replica="train-2"}', values: 2000000x40 }
      - { series: 'tideline_fleet_disk_full{instance="depot-1", replica="train-2"}', values: 1x40 }
      # Its store was soon replaced, but its disk is still suspect.
      - { series: 'tideline_fleet_damaged{instance="depot-1", replica="train-3"}', values: 1x2 }
    alert_rule_test:
      - eval_time: 40m
        alertname: TidelineTrainCertificateExpiring
        exp_alerts:
          - exp_labels: { replica: train-1, severity: ticket }
            exp_annotations: { summary: "The certificate of train-1 ends at 1970-01-02 00:00:00 +0000 UTC; see 'Rotating certificates'." }
      - eval_time: 40m
        alertname: TidelineTrainDiskLow
        exp_alerts:
          - exp_labels: { replica: train-2, severity: ticket }
            exp_annotations: { summary: "train-2 has 2MB of disk left, which is under a tenth." }
      - eval_time: 40m
        alertname: TidelineTrainDiskFull
        exp_alerts:
          - exp_labels: { replica: train-2, severity: page }
            exp_annotations: { summary: train-2 refuses writes. They resume by themselves once there is room. }
      - eval_time: 40m
        alertname: TidelineTrainDamaged
        exp_alerts:
          - exp_labels: { replica: train-3, severity: ticket }
            exp_annotations: { summary: "train-3 has recently held damaged data. Replace its disk; see 'When something is wrong'." }
  - interval: 1h
    input_series:
      # Each mended itself between two scrapes.
      - { series: 'tideline_damage_found_seconds{instance="depot-1"}', values: 60x200 }
      - { series: 'tideline_fleet_damage_found_seconds{instance="depot-1", replica="train-3"}', values: _x48 60x150 }
      # Only depot-2 ever finishes a pass, and depot-3 is new.
      - { series: 'tideline_scrub_bytes_total{instance="depot-1"}', values: 0x200 }
      - { series: 'tideline_scrub_bytes_total{instance="depot-2"}', values: 0+9x200 }
      - { series: 'tideline_scrub_completed_seconds{instance="depot-2"}', values: 0+3600x200 }
      - { series: 'tideline_scrub_bytes_total{instance="depot-3"}', values: _x100 0+9x100 }
    alert_rule_test:
      - eval_time: 1h
        alertname: TidelineDiskReturnedBadData
        exp_alerts:
          - exp_labels: { instance: depot-1, severity: ticket }
            exp_annotations: { summary: "depot-1 found damaged data, and mends itself. Replace its disk." }
      - { eval_time: 25h, alertname: TidelineDiskReturnedBadData, exp_alerts: [] }
      - eval_time: 50h
        alertname: TidelineTrainDamaged
        exp_alerts:
          - exp_labels: { replica: train-3, severity: ticket }
            exp_annotations: { summary: "train-3 has recently held damaged data. Replace its disk; see 'When something is wrong'." }
      - { eval_time: 167h, alertname: TidelineScrubBehind, exp_alerts: [] }
      - eval_time: 169h
        alertname: TidelineScrubBehind
        exp_alerts:
          - exp_labels: { instance: depot-1, severity: ticket }
            exp_annotations: { summary: depot-1 has not read all of its store for a week. Raise its scrub-rate. }
  - interval: 1m
    input_series:
      - { series: 'tideline_straggler{instance="depot-1", replica="depot-3"}', values: 1x5 }
      - { series: 'tideline_straggler{instance="depot-2", replica="depot-3"}', values: 1x5 }
      # A depot that pauses once is a straggler for under a minute.
      - { series: 'tideline_straggler{instance="depot-1", replica="depot-4"}', values: _ _ _ _ 1 stale }
    alert_rule_test:
      - eval_time: 5m
        alertname: TidelineDepotStraggling
        exp_alerts:
          - exp_labels: { replica: depot-3, severity: ticket }
            exp_annotations: { summary: "depot-3 answers so late that 2 depots say current without waiting for its writes. Check its processor, disk and network." }
