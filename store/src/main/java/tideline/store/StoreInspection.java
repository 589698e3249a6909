package tideline.store;

import java.nio.file.Path;
import java.util.function.LongConsumer;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.store.rocks.Database;
import tideline.store.work.StoreHost;
import tideline.store.work.SystemHost;
import tideline.store.work.Workers;

/** What reading the whole of a store showed. Nothing on disk is changed, and no replica may be running on it. */
public record StoreInspection(ClockMap map, long records) {
    /** @throws StoreDamagedException at the first damage */
    public static StoreInspection of(Path folder, Lineage lineage, LongConsumer progress) {
        StoreHost host = new SystemHost();
        try (Workers workers = host.workers("inspect", 1);
                Tiers tiers = new Tiers(Database.openVerified(folder, host), lineage, workers, host);
                View view = new ContentsView(tiers.retain(), new HotRecords(0))) {
            long records = 0;
            for (RecordCursor all = view.all(null); all.nextRecord() != null; ) {
                records++;
                progress.accept(1);
            }
            return new StoreInspection(view.applied(), records);
        }
    }
}
