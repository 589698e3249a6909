package tideline.sync.trust;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tideline.clock.CausalContext;

/**
 * The signed maps that trains had shown when their links ended, so that stays which are each too short for the wait in
 * {@link ShownMaps} add up. It is kept in memory only, since a train shows its maps again. On the loop.
 */
final class AbsentTrainsMaps {
    /** Beyond this, the maps whose writes have arrived go, and then those of the train that takes the most room. */
    private static final long MOST_BYTES = 4 << 20;

    private record Left(List<PendingMap> maps, long bytes) {}

    private final Map<String, Left> byTrain = new LinkedHashMap<>();

    void keep(String train, List<PendingMap> maps, CausalContext logged) {
        if (maps.isEmpty()) {
            return;
        }
        byTrain.put(
                train,
                new Left(
                        maps,
                        maps.stream().mapToLong(map -> map.signed().heapBytes()).sum()));
        if (isOverfull()) {
            byTrain.values()
                    .removeIf(left -> left.maps().stream()
                            .allMatch(map -> logged.covers(map.signed().writes())));
        }
        while (isOverfull()) {
            byTrain.values().remove(Collections.max(byTrain.values(), Comparator.comparingLong(Left::bytes)));
        }
    }

    List<PendingMap> take(String train) {
        return byTrain.remove(train) instanceof Left left ? left.maps() : List.of();
    }

    private boolean isOverfull() {
        return byTrain.values().stream().mapToLong(Left::bytes).sum() > MOST_BYTES;
    }
}
