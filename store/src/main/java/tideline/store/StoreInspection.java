package tideline.store;

import tideline.store.work.Workers;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.function.LongConsumer;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.Merged;
import tideline.store.rocks.Database;

/** What reading the whole of a store showed. Nothing on disk is changed, and no replica may be running on it. */
public record StoreInspection(ClockMap map, long records) {
    /** @throws StoreDamagedException at the first damage */
    public static StoreInspection of(Path folder, Lineage lineage, LongConsumer progress) {
        try (Workers workers = new Workers("inspect", 1);
                Tiers tiers = new Tiers(Database.openVerified(folder), lineage, workers);
                View view = tiers.view()) {
            long records = 0;
            for (Iterator<Merged> all = view.all(null); all.hasNext(); all.next()) {
                records++;
                progress.accept(1);
            }
            return new StoreInspection(view.applied(), records);
        }
    }
}
