package tideline.lab.rig.host;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tideline.lab.rig.history.Entry.Run;
import tideline.lab.rig.history.RecordFile;
import tideline.lab.rig.scenario.Scenario;
import tideline.lab.workload.Workload;
import tideline.testkit.link.Bottleneck;

/** What all the clients on one host share: the scenario, the time, the record, and the links that replicas share. */
record RunContext(
        Run run,
        Scenario scenario,
        Workload workload,
        MarkerRecords markers,
        List<String> survivors,
        RecordFile record,
        Map<Set<String>, Bottleneck> bottlenecks) {
    RunContext(Run run, Scenario scenario, Workload workload, RecordFile record) {
        this(
                run,
                scenario,
                workload,
                new MarkerRecords(run.seed(), scenario.beacons()),
                scenario.survivors(),
                record,
                new ConcurrentHashMap<>());
    }

    /** Milliseconds since the load began. The wall clock is all that hosts have in common. */
    long now() {
        return System.currentTimeMillis() - run.startEpochMillis();
    }

    void sleepUntil(long time) throws InterruptedException {
        Thread.sleep(Math.max(0, time - now()));
    }
}
