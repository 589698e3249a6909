package tideline.record.origin;

import java.util.Collections;
import java.util.Iterator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tideline.clock.Tag;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.StoredRecord;
import tideline.record.large.FieldEntries;
import tideline.record.large.GarbageMarks;
import tideline.record.large.LargeRecord;
import tideline.record.large.SortedFieldScan;
import tideline.record.large.StoredCell;
import tideline.record.update.PartName;

/** Reads a record's values and parts as they were written: in order of name, and then highest stamp first. */
public final class StandingValues {
    public record Value(String name, Tag tag, Tag identity, byte[] json) {
        public @Nullable PartName part() {
            return PartName.parse(name);
        }
    }

    private final SortedFieldScan scan;
    private Iterator<StoredCell> cells = Collections.emptyIterator();
    private String name = "";

    private StandingValues(StoredRecord record, Predicate<EntrySlice> isWanted) {
        scan = new SortedFieldScan(LargeRecord.of(record), isWanted, GarbageMarks.IGNORED);
    }

    public static StandingValues receiptsOf(StoredRecord record) {
        return new StandingValues(
                record, name -> PartName.parse(name) instanceof PartName part && part.kind() == PartName.Kind.RECEIPT);
    }

    /** Leaves out totals and marks, any number of whose copies count as one. */
    public static StandingValues of(StoredRecord record) {
        return new StandingValues(
                record,
                name -> !name.isNone() && !(PartName.parse(name) instanceof PartName part && part.isOfCounter()));
    }

    /** Null after the last. */
    public @Nullable Value next() {
        while (!cells.hasNext()) {
            if (!(scan.next() instanceof FieldEntries field)) {
                return null;
            }
            name = field.name().text();
            cells = field.values().iterator();
        }
        StoredCell cell = cells.next();
        return new Value(name, cell.head().tag(), cell.head().identity(), cell.read());
    }
}
