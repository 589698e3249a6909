package tideline.record.merge;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CachedCausalContext;
import tideline.clock.Tag;
import tideline.record.entry.EntrySlice;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.StoredRecord;
import tideline.record.entry.Tombstone;
import tideline.record.large.FieldEntries;
import tideline.record.large.GarbageMarks;
import tideline.record.large.LargeRecord;
import tideline.record.large.SortedFieldScan;
import tideline.record.large.StoredCell;

/**
 * Works out, from a peer's whole record, the tombstones that the peer has reclaimed and this replica never had.
 *
 * <p>A value that the peer's reclaimed map covers has reached the peer. If the peer no longer has it, and nothing that
 * the peer sent explains why, then a tombstone that has since been reclaimed did away with it. One is made up in its place.
 * Its remover is the value's own tag, which the reclaimed map covers, so it is itself reclaimed at the next sweep.
 */
public final class ImpliedTombstones {
    private ImpliedTombstones() {}

    /**
     * @param merged this replica's entries, and those of the peer's that it did not have before. A second copy of a
     *     version must not be among them, since it could be taken for the first and hide a value that only that one has
     * @param theirs all of the peer's entries
     * @param reclaimed the peer's reclaimed map
     * @param out is given each tombstone, as an entry
     */
    public static void find(
            StoredRecord merged, StoredRecord theirs, CachedCausalContext reclaimed, Consumer<byte[]> out) {
        if (merged instanceof RecordState small && theirs instanceof RecordState theirSmall) {
            find(small, theirSmall, reclaimed, out);
        } else {
            find(LargeRecord.of(merged), LargeRecord.of(theirs), reclaimed, out);
        }
    }

    private static void find(
            RecordState merged, RecordState theirs, CachedCausalContext reclaimed, Consumer<byte[]> out) {
        List<RecordVersion> candidates = new ArrayList<>(merged.survivors());
        candidates.removeIf(version -> !reclaimed.covers(version.clock(), version.tick()));
        if (candidates.isEmpty()) {
            return;
        }
        List<RecordVersion> kept = theirs.survivors();
        int next = 0;
        for (RecordVersion version : candidates) {
            while (next < kept.size() && kept.get(next).compareTo(version) < 0) {
                next++;
            }
            RecordVersion copy = next < kept.size() && kept.get(next).compareTo(version) == 0 ? kept.get(next) : null;
            if (!version.equals(copy)) {
                Set<EntrySlice> stillThere = copy == null ? Set.of() : new HashSet<>(namesWithValues(copy));
                namesWithValues(version).stream()
                        .filter(name -> !stillThere.contains(name))
                        .forEach(name -> out.accept(tombstoneOf(version, name)));
            }
        }
    }

    private static void find(
            LargeRecord merged, LargeRecord theirs, CachedCausalContext reclaimed, Consumer<byte[]> out) {
        SortedFieldScan mergedFields = new SortedFieldScan(merged, _ -> true, GarbageMarks.IGNORED);
        SortedFieldScan theirFields = new SortedFieldScan(theirs, _ -> true, GarbageMarks.IGNORED);
        FieldEntries theirField = theirFields.next();
        for (FieldEntries field = mergedFields.next(); field != null; field = mergedFields.next()) {
            while (theirField != null && theirField.name().compareAsText(field.name()) < 0) {
                theirField = theirFields.next();
            }
            Set<Tag> stillThere = theirField != null && theirField.name().equals(field.name())
                    ? theirField.values().stream()
                            .map(cell -> cell.head().tag())
                            .collect(Collectors.toSet())
                    : Set.of();
            for (StoredCell cell : field.values()) {
                Tag tag = cell.head().tag();
                if (reclaimed.covers(tag.clock(), tag.tick()) && !stillThere.contains(tag)) {
                    out.accept(tombstoneOf(cell.head(), field.name()));
                }
            }
        }
    }

    private static List<EntrySlice> namesWithValues(RecordVersion version) {
        List<EntrySlice> names = version.names().parts();
        List<EntrySlice> values = version.values().parts();
        return IntStream.range(0, names.size())
                .filter(cell -> !values.get(cell).isNone())
                .mapToObj(names::get)
                .toList();
    }

    /**
     * It reaches the clock's earlier values too, and for a claim that the record exists those in every field. So did
     * the real one, since no tombstone can do less. Only the value of a sparing write can have gone alone.
     */
    private static byte[] tombstoneOf(RecordVersion value, EntrySlice field) {
        ByteWriter out = new ByteWriter();
        long afterTick = value.isSparing() && !field.isNone() ? value.tick() - 1 : 0;
        new Tombstone(value.clock(), value.tick(), value.clock(), value.tick(), afterTick, field).writeTo(out);
        return out.toBytes();
    }
}
