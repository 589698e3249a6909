package tideline.sync.link;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import tideline.sync.Role;
import tideline.sync.Status;
import tideline.sync.local.Context;

/** The peers that were linked and are not now, for the fleet view. Those gone longest are forgotten first. */
final class Absences {
    private static final int MOST_KEPT = 10_000;

    /** @param hadAllMillis about when the first write that it lacks arrived here */
    private record Absence(Role role, int version, long heardMillis, long hadAllMillis) {}

    private final Context context;
    private final SequencedMap<String, Absence> byName = new LinkedHashMap<>();

    Absences(Context context) {
        this.context = context;
    }

    void left(Link link, long undeliveredWrites) {
        long hadAllMillis = Math.min(link.heardMillis(), context.nowMillis() - reach().millisToLog(undeliveredWrites));
        byName.putLast(link.name(), new Absence(link.role(), link.version(), link.heardMillis(), hadAllMillis));
        if (byName.size() > MOST_KEPT) {
            byName.pollFirstEntry();
        }
    }

    void returned(String name) {
        byName.remove(name);
    }

    List<Status.Absent> describe() {
        Reach reach = reach();
        return byName.entrySet().stream()
                .map(entry -> {
                    Absence absence = entry.getValue();
                    long gapMillis = context.nowMillis() - absence.hadAllMillis();
                    return new Status.Absent(
                            entry.getKey(),
                            absence.role(),
                            absence.version(),
                            (context.nowMillis() - absence.heardMillis()) / 1000,
                            reach.millisLeft(gapMillis) / 1000);
                })
                .toList();
    }

    private Reach reach() {
        return new Reach(context.log().extent(), context.log().limits(), context.steadyWallMillis());
    }
}
