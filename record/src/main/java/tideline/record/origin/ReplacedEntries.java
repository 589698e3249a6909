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
        List<Tombstone> tombstones = new ArrayList<>();
        for (EntryScanner entry = new EntryScanner(entries, 0, entries.length); entry.next(); ) {
            tombstones.add(entry.tombstone());
        }
        return Tombstone.asReplaced(tombstones);
    }
}
