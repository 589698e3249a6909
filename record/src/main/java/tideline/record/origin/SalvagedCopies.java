package tideline.record.origin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Stamps;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Salvaged;
import tideline.record.Write;
import tideline.record.entry.StoredRecord;

/** Makes {@linkplain WriteCopy copies} of the writes that {@link Salvaged} edits describe. */
public final class SalvagedCopies {
    /** Those that only remove must come before their clock's values, and a clock's claims must have rising stamps. */
    private static final Comparator<WriteCopy> ORDER = Comparator.comparing((WriteCopy copy) -> !copy.onlyRemoves())
            .thenComparing(copy -> copy.original().rank());

    private final Lineage lineage;
    private final CausalContext held;
    private final long highestStamp;
    private final Function<Key, StoredRecord> store;

    /** @param highestStamp of all that is held */
    public SalvagedCopies(Lineage lineage, ClockMap held, long highestStamp, Function<Key, StoredRecord> store) {
        this.lineage = lineage;
        this.held = new CausalContext(lineage, held);
        this.highestStamp = highestStamp;
        this.store = store;
    }

    /** @param unused is taken if it will do */
    public static long clockFor(List<Edit> edits, long unused) {
        return WriteCopy.clockAbove(
                edits.stream().map(edit -> copyOf(edit).original().tag()).toList(), unused);
    }

    /**
     * An edit gets no write if its original is held, or has been copied already.
     *
     * @param edits of which no two name the same field of a record, since a clock has one value there
     * @param clock one that has no other writes, and will get none
     */
    public List<Write> of(List<Edit> edits, long clock, boolean allowsOrigins) {
        List<WriteCopy> wanted = edits.stream()
                .map(SalvagedCopies::copyOf)
                .filter(copy -> !held.covers(copy.original().tag()))
                .map(copy -> new WriteCopy(
                        WriteCopy.asTwin(copy.original(), allowsOrigins && !copy.onlyRemoves()), copy.onlyRemoves()))
                .toList();
        var earlier = new EarlierCopies(wanted.stream().map(WriteCopy::original).toList(), store, lineage, held);
        List<Write> writes = new ArrayList<>();
        wanted.stream()
                .filter(copy -> !earlier.makeNeedless(copy))
                .map(earlier::restOf)
                .sorted(ORDER)
                .forEachOrdered(copy -> writes.add(copy.as(new Tag(clock, writes.size() + 1), stampOf(copy))));
        return writes;
    }

    /** Peers refuse a stamp that leaps into the reserve. */
    private long stampOf(WriteCopy copy) {
        long stamp = copy.original().stamp();
        return Stamps.isReserved(stamp) ? Math.min(stamp, Stamps.next(highestStamp, Long.MAX_VALUE)) : stamp;
    }

    private static WriteCopy copyOf(Edit edit) {
        Salvaged original = Objects.requireNonNull(edit.salvaged());
        return new WriteCopy(
                Write.of(edit.withOrigin(original.origin()), original.tag(), original.rank(), original.replaces()),
                original.onlyRemoves());
    }
}
