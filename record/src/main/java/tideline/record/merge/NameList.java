package tideline.record.merge;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.Checksums;
import tideline.record.entry.EntrySlice;
import tideline.record.update.PartName;

/** A version's field names, decoded and ranked. Millions of records share a few such lists, so recent ones are kept. */
final class NameList {
    /** With these bounds, all that are kept take about a megabyte at most. */
    private static final int MOST_KEPT_BYTES = 1 << 10;

    private static final int MOST_KEPT_NAMES = 64;

    /** Threads may race on a slot, since a list never changes. */
    private static final @Nullable NameList[] RECENT = new NameList[256];

    /** In the version's order. A claim that the record exists has no name. */
    final @Nullable String[] names;

    /** Where each name comes in a body, and for a claim nothing. */
    final int[] ranks;

    final int fieldCount;
    final boolean hasParts;
    private final EntrySlice encoded;

    private NameList(EntrySlice encoded) {
        this.encoded = encoded;
        List<EntrySlice> parts = encoded.parts();
        hasParts = parts.stream().anyMatch(name -> PartName.parse(name) != null);
        names = new String[parts.size()];
        Arrays.setAll(names, i -> parts.get(i).isNone() ? null : parts.get(i).text());
        List<Integer> sorted = IntStream.range(0, names.length)
                .filter(i -> names[i] != null)
                .boxed()
                .sorted(Comparator.comparing(i -> Objects.requireNonNull(names[i])))
                .toList();
        fieldCount = sorted.size();
        ranks = new int[names.length];
        for (int rank = 0; rank < fieldCount; rank++) {
            ranks[sorted.get(rank)] = rank;
        }
    }

    static NameList of(EntrySlice encoded) {
        if (encoded.size() > MOST_KEPT_BYTES) {
            return new NameList(encoded);
        }
        int slot = Checksums.of(encoded.bytes(), encoded.from(), encoded.to()) & (RECENT.length - 1);
        if (RECENT[slot] instanceof NameList known && known.encoded.equals(encoded)) {
            return known;
        }
        var decoded = new NameList(encoded.copy());
        if (decoded.names.length <= MOST_KEPT_NAMES) {
            RECENT[slot] = decoded;
        }
        return decoded;
    }
}
