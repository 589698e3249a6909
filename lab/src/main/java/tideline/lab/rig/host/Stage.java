package tideline.lab.rig.host;

import java.util.List;
import tideline.lab.rig.history.Entry.Run;
import tideline.lab.rig.history.RecordFile;
import tideline.lab.rig.scenario.Scenario;

/** What all the clients on one host share: the scenario, the time and the record. */
record Stage(Run run, Scenario scenario, Markers markers, List<String> survivors, RecordFile record) {
    Stage(Run run, Scenario scenario, RecordFile record) {
        this(run, scenario, new Markers(run.seed(), scenario.beacons()), scenario.survivors(), record);
    }

    /** Milliseconds since the load began. The wall clock is all that hosts have in common. */
    long now() {
        return System.currentTimeMillis() - run.startEpochMillis();
    }

    void sleepUntil(long time) throws InterruptedException {
        Thread.sleep(Math.max(0, time - now()));
    }
}
