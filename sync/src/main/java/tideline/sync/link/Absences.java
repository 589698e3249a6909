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

    private record Absence(Role role, long heardMillis) {}

    private final Context context;
    private final SequencedMap<String, Absence> byName = new LinkedHashMap<>();

    Absences(Context context) {
        this.context = context;
    }

    void left(Link link) {
        byName.putLast(link.name(), new Absence(link.role(), link.heardMillis()));
        if (byName.size() > MOST_KEPT) {
            byName.pollFirstEntry();
        }
    }

    void returned(String name) {
        byName.remove(name);
    }

    List<Status.Absent> describe() {
        long retentionMillis = context.log().limits().retentionMillis();
        return byName.entrySet().stream()
                .map(entry -> {
                    long silentMillis = context.nowMillis() - entry.getValue().heardMillis();
                    return new Status.Absent(
                            entry.getKey(),
                            entry.getValue().role(),
                            silentMillis / 1000,
                            Math.max(0, retentionMillis - silentMillis) / 1000);
                })
                .toList();
    }
}
