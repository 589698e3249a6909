package tideline.lab.rig.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import tideline.lab.fleet.Fingerprint;
import tideline.lab.rig.check.Finding.FindingBuilder;
import tideline.lab.rig.history.Entry.Ended;
import tideline.lab.rig.history.Entry.Settled;
import tideline.lab.rig.history.History;

/** Promise 4: within a minute of the last write, with all links whole, every replica holds identical data. */
public final class ConvergenceCheck {
    public static final long LIMIT_MILLIS = 60_000;

    private final History history;
    private final long writesStoppedAt;

    public ConvergenceCheck(History history) {
        this.history = history;
        this.writesStoppedAt = history.all(Ended.class)
                .mapToLong(Ended::at)
                .max()
                .orElse(history.scenario().load().durationMillis());
    }

    public long millisToSettle(Settled settled) {
        return settled.at() - writesStoppedAt;
    }

    Finding allSettleInTime() {
        FindingBuilder finding = new FindingBuilder(4, "Every replica has every writer's last write within 60 s");
        for (String replica : history.scenario().survivors()) {
            List<Settled> settled = history.of(replica, Settled.class);
            if (settled.isEmpty()) {
                finding.check(false, () -> replica + " never settled");
            } else {
                long millis = millisToSettle(settled.getFirst());
                finding.check(millis <= LIMIT_MILLIS, () -> replica + " settled after " + millis + " ms");
            }
        }
        return finding.finding();
    }

    Finding allHoldTheSame() {
        FindingBuilder finding = new FindingBuilder(4, "At that moment their exports are identical, byte for byte");
        Map<Fingerprint, Long> votes = history.all(Settled.class).collect(groupingBy(Settled::fingerprint, counting()));
        votes.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .ifPresent(usual -> history.all(Settled.class)
                        .forEach(settled -> finding.check(
                                settled.fingerprint().equals(usual),
                                settled,
                                () -> "holds " + settled.fingerprint() + " and not " + usual)));
        return finding.finding();
    }
}
