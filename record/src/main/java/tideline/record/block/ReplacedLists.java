package tideline.record.block;

import java.util.Arrays;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.clock.LongTable;
import tideline.record.Replaced;

/**
 * What every row replaces, end to end.
 *
 * @param firsts for each row, and for the one after the last, where its entries begin
 */
record ReplacedLists(int[] firsts, Replaced[] entries) {
    /** Roughly what an entry takes in memory, for {@link Block#rawBytes}. Part of the format. */
    static final int ENTRY_BYTES = 56;

    static Replaced checked(Replaced entry) {
        long tick = entry.tag().tick();
        MalformedException.unless(tick > 0 && tick <= ByteReader.MAX_TICK, "replaces an illegal tick");
        MalformedException.unless(
                entry.afterTick() >= 0 && entry.afterTick() < (entry.presence() ? 1 : tick),
                "replaces an illegal span");
        return entry;
    }

    int count(int row) {
        return firsts[row + 1] - firsts[row];
    }

    List<Replaced> of(int row) {
        return switch (count(row)) {
            case 0 -> List.of();
            case 1 -> List.of(entries[firsts[row]]);
            default -> List.of(Arrays.copyOfRange(entries, firsts[row], firsts[row + 1]));
        };
    }

    ClockMap lastTags() {
        if (entries.length == 0) {
            return ClockMap.EMPTY;
        }
        var ticks = new LongTable(0);
        for (Replaced entry : entries) {
            ticks.raise(entry.tag().clock(), entry.tag().tick());
        }
        return ticks.toMap();
    }

    /** Stops counting once past {@link Block#MAX_BYTES}, since a long list of names can be shared many times over. */
    long rawBytes() {
        long total = 0;
        for (int i = 0; i < entries.length && total <= Block.MAX_BYTES; i++) {
            total += rawBytes(entries[i]);
        }
        return total;
    }

    static long rawBytes(Replaced entry) {
        return ENTRY_BYTES + FieldNameLists.rawBytes(entry.fields());
    }
}
