import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import tideline.client.ChangeFeed;
import tideline.client.Endpoint;
import tideline.client.Page;
import tideline.client.Query;
import tideline.client.Records;
import tideline.client.Tideline;

/** Logs defects on an empty replica, and reads them back. Its argument is the replica's address. */
public final class Defects {
    record Defect(String kind, int severity) {}

    public static void main(String[] args) {
        try (Tideline replica = Tideline.connect(Endpoint.at(args[0]))) {
            Records<Defect> defects = replica.records("defects", Defect.class);
            defects.putIndex("by-severity", List.of("severity"));

            // A retry under the same key saves nothing more, so it cannot undo the later rating.
            Records<Defect> once = replica.withIdempotencyKey(UUID.randomUUID().toString()).records("defects", Defect.class);
            once.put("D1", new Defect("crack", 2));
            defects.patch("D1", Map.of("severity", 5));
            once.put("D1", new Defect("crack", 2));
            defects.put("D2", new Defect("wear", 4));

            Query urgent = Query.where(Map.of("severity", Map.of("$gte", 4))).descending("severity").atMost(1);
            Page<Defect> first = defects.page(urgent);
            System.out.println("first: " + first.records().get(0).body());
            System.out.println("next: " + defects.page(urgent.following(first.bookmark())).records().get(0).body());
            try (var counts = defects.watchCount(urgent)) {
                System.out.println("urgent: " + counts.findFirst().orElseThrow());
            }

            Tideline current = replica.whenCurrent(Duration.ofSeconds(10));
            try (ChangeFeed feed = current.changes(ChangeFeed.OLDEST, "defects")) {
                System.out.println("oldest change: " + ((ChangeFeed.Change) feed.next().orElseThrow()).id());
            }
        }
    }
}
