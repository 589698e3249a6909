package tideline.lab.bench.storm;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tideline.lab.bench.harness.Testbed;
import tideline.lab.workload.Workload;

/** Which of a run's conditions were the railway's own, and which were scaled down or stood in for. */
record Conditions(String real, String scaled) {
    static Conditions of(Testbed testbed, ReturnOptions options, boolean forcesPreparing) {
        List<String> real = new ArrayList<>(List.of("TLS", "fsync", LinkClass.ROUND_TRIP_MILLIS + " ms round trips"));
        List<String> scaled = new ArrayList<>();
        int assets = testbed.workload().assets();
        (testbed.rate() == Workload.WRITES_PER_SECOND ? real : scaled)
                .add(String.format(Locale.ROOT, "%,d writes/s", testbed.rate()));
        (assets == ReturnBench.FULL_SIZE_ASSETS ? real : scaled)
                .add(String.format(Locale.ROOT, "%,d asset ids", assets));
        if (options.scale == 1) {
            real.add("link rates");
        } else {
            scaled.add("links at " + LinkClass.plain(options.scale) + " of the rates shown");
        }
        (options.preload ? real : scaled).add(options.preload ? "assets preloaded" : "no preload");
        if (options.scoped) {
            real.add("scopes of 20 lines");
        }
        if (forcesPreparing) {
            scaled.add("snapshots prepared eagerly");
        }
        scaled.add("the other depots' live writes have one writer");
        scaled.add("%d replicas share %d cores and a disk"
                .formatted(testbed.replicas().size(), Runtime.getRuntime().availableProcessors()));
        return new Conditions(String.join(", ", real), String.join(", ", scaled));
    }
}
