package tideline.record.origin;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Origin;
import tideline.record.Write;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.merge.Entries;
import tideline.record.merge.RecordState;

/**
 * Some writes of a clock whose tags may also name another set of writes.
 *
 * <p>The merge rules take a clock for one line of writes: its newer value overwrites its older, and a tombstone reaches all its
 * earlier ticks. So where two sets meet in one record, each destroys values of the other that it never saw. Given one set's
 * writes, this undoes that.
 */
public final class ForkedSet {
    /** Ids that are this far apart keep their order when they are bound to a writer. */
    public static final long ID_STEP = 1L << 25;

    private static final long COPY_IDS = 1L << 52;

    private record Unmixed(Key key, RecordState mixed, RecordState result) {}

    private final long clock;
    private final long endTick;
    private final Map<Long, Write> byTick = new HashMap<>();
    private final Map<Key, List<Write>> byKey;
    /** Each of a record's writes asks in turn. */
    private @Nullable Unmixed last;

    /**
     * @param writes at least one
     * @param endTick all later ticks count as the other set's. Earlier ones count as this set's, unless the writes show otherwise.
     */
    public ForkedSet(List<Write> writes, long endTick) {
        this.endTick = endTick;
        clock = writes.getFirst().tag().clock();
        writes.forEach(write -> byTick.put(write.tag().tick(), write));
        byKey = writes.stream().collect(Collectors.groupingBy(Write::key));
    }

    /**
     * The id of a clock for copies. It is a little above the original's, so a copy outranks its original, and can be told from a write
     * that has seen the original. One step higher will do too.
     */
    public static long idForCopies(long original, long chance) {
        long room = original < Long.MAX_VALUE - COPY_IDS ? COPY_IDS : Long.MAX_VALUE - original;
        return original + ID_STEP + Long.remainderUnsigned(chance, (room - 3 * ID_STEP) | 1);
    }

    /**
     * No replica waits for another before it copies a value, so each names its copy alike, and the merge rules keep one. The name
     * comes from the contents, since the two sets can share a tag and even a stamp.
     */
    public static Write named(Write copy) {
        List<Field> values = copy.fields().stream()
                .filter(field -> field.json() != null)
                .sorted(Comparator.comparing(Field::name))
                .toList();
        if (values.stream().noneMatch(field -> Origin.appliesTo(field.name()))) {
            return copy;
        }
        ByteWriter out = new ByteWriter().fixedLong(copy.stamp());
        values.forEach(field -> out.string(field.name()).sized(Objects.requireNonNull(field.json())));
        return copy.withOrigin(Origin.lasting(new ByteReader(Checksums.sha256().digest(out.toBytes())).fixedLong(), 1));
    }

    /** Also true of one other clock in 4,096. */
    public static boolean mayBeCopy(long clock, long original) {
        return clock > original && Long.compareUnsigned(clock - original, COPY_IDS) <= 0;
    }

    /** Whether the record has anything from the other set that could have destroyed a value of this one. */
    public boolean isMixedIn(Key key, RecordState record) {
        Set<Tag> rivalCopies = rivalCopiesIn(key, record);
        for (var entry = new EntryScanner(record.bytes(), 0, record.bytes().length); entry.next(); ) {
            if (isRival(key, entry, rivalCopies)) {
                return true;
            }
        }
        return false;
    }

    /** The record without any of that, and with each of these writes applied again unless it has been copied. */
    public RecordState unmixed(Key key, RecordState record) {
        if (last == null || !last.key().equals(key) || !last.mixed().equals(record)) {
            last = new Unmixed(key, record, unmix(key, record));
        }
        return last.result();
    }

    private RecordState unmix(Key key, RecordState record) {
        var out = new ByteWriter();
        List<RecordVersion> standing = record.survivors();
        Set<Tag> rivalCopies = rivalCopiesIn(key, record);
        // Of two entries for one write, the first counts.
        byKey.getOrDefault(key, List.of()).stream()
                .filter(write -> !hasCopy(write, clock, standing))
                .forEach(write -> Entries.append(write, out));
        for (var entry = new EntryScanner(record.bytes(), 0, record.bytes().length); entry.next(); ) {
            if (!isRival(key, entry, rivalCopies)) {
                out.raw(record.bytes(), entry.from, entry.end - entry.from);
            }
        }
        return new RecordState(out.toBytes()).reduced();
    }

    public static boolean hasCopy(Write write, long forkedClock, List<RecordVersion> record) {
        return record.stream()
                .anyMatch(
                        version -> mayBeCopy(version.clock(), forkedClock) && isLeftOf(write, version, Arrays::equals));
    }

    /**
     * Whether the version has the write's stamp, and nothing that the write did not set.
     *
     * @param isSame is given the write's value and the version's
     */
    public static boolean isLeftOf(Write write, RecordVersion version, BiPredicate<byte[], byte[]> isSame) {
        if (version.stamp() != write.stamp()) {
            return false;
        }
        Map<EntrySlice, Field> fields = new HashMap<>();
        write.fields().forEach(field -> fields.put(EntrySlice.of(field.name()), field));
        var values = version.values().parts().iterator();
        for (EntrySlice name : version.names().parts()) {
            EntrySlice value = values.next();
            boolean fits = fields.get(name) instanceof Field field
                    ? value.isNone() || (field.json() instanceof byte[] json && isSame.test(json, value.content()))
                    : name.isNone()
                            ? fields.values().stream().allMatch(each -> each.json() == null)
                            : !name.isLegalName();
            if (!fits) {
                return false;
            }
        }
        return true;
    }

    /** Their tombstones may name a tick at which both sets wrote this record. */
    private Set<Tag> rivalCopiesIn(Key key, RecordState record) {
        return record.survivors().stream()
                .filter(version -> mayBeCopy(version.clock(), clock))
                .filter(copy -> byKey.getOrDefault(key, List.of()).stream()
                        .noneMatch(write -> isLeftOf(write, copy, Arrays::equals)))
                .map(RecordVersion::tag)
                .collect(Collectors.toSet());
    }

    private boolean isRival(Key key, EntryScanner entry, Set<Tag> rivalCopies) {
        if (entry.clock != clock) {
            return false;
        }
        Write own = byTick.get(entry.tick);
        boolean isElsewhere = own == null ? entry.tick > endTick : !own.key().equals(key);
        if (entry.isTombstone()) {
            // A tombstone names the last value that its remover saw. One that is its own remover stands for what a
            // snapshot lacked.
            var remover = new Tag(entry.removerClock, entry.removerTick);
            return isElsewhere || remover.equals(new Tag(clock, entry.tick)) || rivalCopies.contains(remover);
        }
        // A latest write rightly hides older values, whether it saw them or not.
        return entry.kind == RecordVersion.KEEP && (isElsewhere || (own != null && own.stamp() != entry.stamp));
    }
}
