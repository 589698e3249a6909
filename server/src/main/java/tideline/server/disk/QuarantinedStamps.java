package tideline.server.disk;

import tideline.clock.Rank;
import tideline.record.Key;
import tideline.store.rocks.TableRemains;
import tideline.sync.host.SetAsideStamps;

/** Looks records up in the tables of the stores that were set aside. */
public final class QuarantinedStamps implements SetAsideStamps {
    private final TableRemains tables;

    public QuarantinedStamps(Quarantine quarantine) {
        tables = new TableRemains(quarantine.stores().stream()
                .flatMap(store -> TableRemains.tablesIn(store).stream())
                .toList());
    }

    @Override
    public Rank highestIn(Key key) {
        return tables.highestRankOf(key);
    }

    @Override
    public void close() {
        tables.close();
    }
}
