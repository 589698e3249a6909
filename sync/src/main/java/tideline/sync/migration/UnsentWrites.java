package tideline.sync.migration;

import java.util.Map;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.sync.commit.OutboxWriter;
import tideline.sync.host.Storage;
import tideline.sync.metadata.Memo;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.model.ReplicaSettings;

/**
 * Tells the {@link OutboxWriter} which logged writes need no parcel: all but the replica's own that no peer has
 * confirmed. It then makes parcels of the rest, a few at a time and as room allows.
 */
final class UnsentWrites implements Migration {
    @Override
    public Map<String, byte[]> convert(Storage storage, ReplicaSettings settings) {
        ClockMap confirmed =
                Memo.load(storage.disk()) instanceof ReplicaMetadata memo ? memo.confirmed() : ClockMap.EMPTY;
        ClockMap others = storage.log()
                .extent()
                .newest()
                .where(head -> !settings.name().equals(storage.lineage().writerOf(head.clock())));
        var out = new ByteWriter();
        others.union(confirmed).writeTo(out);
        return Map.of(OutboxWriter.SAFE_WITHOUT_PARCELS, out.toBytes());
    }

    @Override
    public boolean replaces(String file) {
        return file.equals("owed-backlogs");
    }
}
