package tideline.lab.rig.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tideline.lab.fleet.Fingerprint;
import tideline.lab.rig.check.Finding.FindingBuilder;
import tideline.lab.rig.history.Entry;
import tideline.lab.rig.history.Entry.Ended;
import tideline.lab.rig.history.Entry.Settled;
import tideline.lab.rig.history.Entry.SettledInScope;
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
        double share = history.scenario().watch().exportedShare();
        String part = share == 1 ? "" : " (of %d%% of each full replica)".formatted(Math.round(100 * share));
        FindingBuilder finding =
                new FindingBuilder(4, "At that moment their exports" + part + " are identical, byte for byte");
        List<String> scoped = history.scenario().scoped();
        Map<Entry, Fingerprint> whole = new LinkedHashMap<>();
        Map<String, SettledInScope> witnesses =
                history.all(SettledInScope.class).collect(toMap(SettledInScope::train, each -> each));
        for (Settled each : history.all(Settled.class).toList()) {
            if (!scoped.contains(each.who())) {
                whole.put(each, each.fingerprint());
            } else if (witnesses.get(each.who()) instanceof SettledInScope witness) {
                finding.check(
                        each.fingerprint().equals(witness.fingerprint()),
                        each,
                        () -> "holds %s, and %s %s"
                                .formatted(each.fingerprint(), witness.who(), witness.fingerprint()));
            } else {
                finding.check(false, each, () -> "no full replica exported its scope");
            }
        }
        checkAllEqual(whole, finding);
        return finding.finding();
    }

    private static void checkAllEqual(Map<Entry, Fingerprint> exports, FindingBuilder finding) {
        exports.values().stream().collect(groupingBy(each -> each, counting())).entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .ifPresent(usual -> exports.forEach((entry, held) ->
                        finding.check(held.equals(usual), entry, () -> "holds " + held + " and not " + usual)));
    }
}
