package tideline.sync.fleet;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.wire.ReportChanges;
import tideline.sync.wire.ReportChanges.Edition;
import tideline.sync.wire.Sighting;

class ReportTableTest {
    private static final long LINKED_DEPOT = 2;

    private final ReportTable table = new ReportTable(new DepotReport("depot-1", 1));

    @Test
    void madeUpReportsAreBoundedAndPushOutNoLiveOne() {
        table.apply(changes("depot-2", LINKED_DEPOT, 0, trains("real", 5_000)), 0);
        table.review(Set.of(LINKED_DEPOT));

        for (int instance = 100; instance < 1_000; instance++) {
            table.apply(changes("fake", instance, 0, trains("fake", instance < 130 ? 10_000 : 1)), instance);
            assertTrue(table.all().size() <= ReportChanges.MOST_REPORTS);
            assertTrue(table.all().stream().mapToInt(DepotReport::size).sum() <= 150_000);
        }

        assertEquals(5_000, table.get(LINKED_DEPOT).size());
        assertNotNull(table.get(1));
    }

    @Test
    void aFullReportForgetsThoseGoneLongest() {
        table.apply(changes("depot-2", LINKED_DEPOT, 0, trains("old", 6_000)), 0);
        table.apply(changes("depot-2", LINKED_DEPOT, 1, trains("new", 6_000)), 60_000);

        DepotReport report = table.get(LINKED_DEPOT);
        assertTrue(report.size() <= ReportChanges.MOST_SIGHTINGS);
        assertEquals(
                6_000,
                report.sightings().filter(each -> each.name().startsWith("new")).count());
    }

    @Test
    void changesThatFollowMissingOnesAreNotTaken() {
        assertFalse(table.apply(changes("depot-2", LINKED_DEPOT, 1, trains("train", 1)), 0));
        assertNull(table.get(LINKED_DEPOT));
    }

    @Test
    void restartsLeaveOneReportForADepot() {
        ReportTable last = table;
        last.own().put(trains("train", 1).getFirst());
        for (int instance = 2; instance < 50; instance++) {
            ReportTable next = new ReportTable(new DepotReport("depot-1", instance));
            last.own().confirm(0);
            last.all().forEach(report -> next.apply(report.changesAfter(0, 0), 0));
            next.review(Set.of());
            last = next;
        }

        assertEquals(List.of(last.own()), List.copyOf(last.all()));
        assertNotNull(last.own().sightingOf("train-0"));
    }

    private static ReportChanges changes(String depot, long instance, long after, List<Sighting> sightings) {
        return new ReportChanges(depot, new Edition(instance, after + 1), after, 0, List.of(), sightings);
    }

    private static List<Sighting> trains(String prefix, int count) {
        var build = new Sighting.Build(Role.TRAIN, 0, 3, null);
        var progress = new Sighting.Progress(ReplicaState.CURRENT, 0, 0, null);
        return IntStream.range(0, count)
                .mapToObj(i -> new Sighting(prefix + "-" + i, Sighting.Presence.GONE, 0, build, progress))
                .toList();
    }
}
