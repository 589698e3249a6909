package tideline.lab.rig.check;

import java.util.ArrayList;
import java.util.List;
import tideline.lab.rig.check.FaultPeriods.Outage;
import tideline.lab.rig.check.FaultPeriods.Period;
import tideline.lab.rig.check.Finding.FindingBuilder;
import tideline.lab.rig.history.Entry.Glanced;
import tideline.lab.rig.history.History;
import tideline.lab.rig.scenario.Action;

/**
 * Promise 3: a replica never says that it is current while it is partly caught up.
 *
 * <p>The rig cannot see which depot a replica is linked to. So an answer that says {@code current} needs one depot that
 * vouches for it: the link to it could have been up, and the answer holds all that the depot had shown to its own
 * clients when that link can first have come up, or long enough ago.
 */
final class CurrentStateCheck {
    /** Ten seconds of silence take a link down; two more allow for the rig's own delays. */
    private static final long SILENCE_MILLIS = 12_000;

    /** A link may be silent for that long, and what it then announces is due five seconds later. */
    private static final long OVERDUE_MILLIS = SILENCE_MILLIS + 5_000;

    /** Hosts' clocks differ, and the two ends of a link are not healed at quite the same moment. */
    private static final long SKEW_MILLIS = 500;

    private final History history;
    private final FaultPeriods faults;

    CurrentStateCheck(History history, FaultPeriods faults) {
        this.history = history;
        this.faults = faults;
    }

    Finding currentIsTrue() {
        FindingBuilder finding =
                new FindingBuilder(3, "An answer marked current lacks nothing that its depot held in good time");
        for (String replica : history.everyone(Glanced.class)) {
            List<Witness> witnesses = history.scenario().layout().peersOf(replica).stream()
                    .map(depot -> new Witness(replica, depot))
                    .toList();
            for (Glanced glance : history.of(replica, Glanced.class)) {
                if (glance.isCurrent() && !witnesses.isEmpty()) {
                    boolean vouchedFor = witnesses.stream().anyMatch(witness -> witness.vouchesFor(glance));
                    finding.check(vouchedFor, glance, () -> "said current with beacons " + glance.beacons());
                }
            }
        }
        return finding.finding();
    }

    private final class Witness {
        private final String depot;

        /** When the replica must have known that it had no link to this depot. */
        private final List<Period> unlinked = new ArrayList<>();

        Witness(String replica, String depot) {
            this.depot = depot;
            faults.cuts(replica, depot).forEach(this::addSilence);
            faults.outages(depot).forEach(outage -> addSilence(outage.certainly()));
            for (Outage outage : faults.outages(replica)) {
                if (outage.cause() == Action.KILL) {
                    unlinked.add(outage.certainly());
                } else {
                    addSilence(outage.certainly());
                }
            }
        }

        boolean vouchesFor(Glanced glance) {
            long dueAsOf = glance.at() - OVERDUE_MILLIS;
            for (Period period : unlinked) {
                if (period.from() <= glance.at()) {
                    dueAsOf = Math.max(dueAsOf, period.to() - SKEW_MILLIS);
                }
            }
            if (dueAsOf > glance.until()) {
                return false; // The link was still down.
            }
            return History.lastBy(history.of(depot, Glanced.class), Glanced::until, dueAsOf)
                    .filter(shown -> !faults.lostDiskBetween(depot, shown.at(), glance.until()))
                    .map(shown -> DurabilityCheck.showsAllOf(glance, shown))
                    .orElse(true);
        }

        private void addSilence(Period silence) {
            if (silence.to() - silence.from() >= SILENCE_MILLIS) {
                unlinked.add(new Period(silence.from() + SILENCE_MILLIS, silence.to()));
            }
        }
    }
}
