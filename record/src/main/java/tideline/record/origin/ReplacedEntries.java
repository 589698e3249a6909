package tideline.record.origin;

import java.util.ArrayList;
import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Tag;
import tideline.record.Replaced;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.Tombstone;
import tideline.record.merge.Entries;

/** A list of replaced values as the tombstones that it makes, and back. */
final class ReplacedEntries {
    private ReplacedEntries() {}

    static byte[] of(Tag by, List<Replaced> list) {
        var out = new ByteWriter();
        Entries.appendTombstones(by.clock(), by.tick(), list, out);
        return out.toBytes();
    }

    static List<Replaced> listOf(byte[] entries) {
        List<Replaced> list = new ArrayList<>();
        for (EntryScanner entry = new EntryScanner(entries, 0, entries.length); entry.next(); ) {
            Tombstone tombstone = entry.tombstone();
            Tag lost = new Tag(tombstone.clock(), tombstone.tick());
            if (tombstone.field().isNone()) {
                list.add(new Replaced(lost, List.of(), true));
                continue;
            }
            if (list.isEmpty()
                    || list.getLast().presence()
                    || !list.getLast().tag().equals(lost)) {
                list.add(new Replaced(lost, new ArrayList<>(2), false));
            }
            list.getLast().fields().add(tombstone.field().text());
        }
        return list;
    }
}
