package tideline.lab.rig.check;

import java.util.List;
import tideline.lab.rig.check.Finding.FindingBuilder;
import tideline.lab.rig.history.Entry;
import tideline.lab.rig.history.Entry.Failed;
import tideline.lab.rig.history.Entry.Glanced;
import tideline.lab.rig.history.Entry.Request;
import tideline.lab.rig.history.Entry.Saved;
import tideline.lab.rig.history.History;

/** Promises 3 and 5: a running replica serves reads and writes in every state. No scenario fills a disk. */
final class AvailabilityCheck {
    private final History history;
    private final FaultPeriods faults;

    AvailabilityCheck(History history, FaultPeriods faults) {
        this.history = history;
        this.faults = faults;
    }

    Finding readsAreServed() {
        return check(
                new FindingBuilder(3, "A running replica answers every read, with what was written"),
                Request.READ,
                Glanced.class);
    }

    Finding writesAreNotRefused() {
        return check(
                new FindingBuilder(5, "A running replica saves every write, linked or not"),
                Request.WRITE,
                Saved.class);
    }

    private Finding check(FindingBuilder finding, Request request, Class<? extends Entry> success) {
        for (String replica : history.scenario().layout().replicas()) {
            List<? extends Entry> successes = history.of(replica, success);
            finding.check(!successes.isEmpty(), () -> replica + " was never seen to serve one");
            finding.passed(successes.size());
            for (Failed failed : history.of(replica, Failed.class)) {
                if (failed.request() == request && (failed.answered() || !wasOut(failed))) {
                    finding.check(false, failed, failed::detail);
                }
            }
        }
        return finding.finding();
    }

    private boolean wasOut(Failed failed) {
        return faults.outages(failed.who()).stream()
                .anyMatch(outage -> outage.possibly().overlaps(failed.at(), failed.until()));
    }
}
