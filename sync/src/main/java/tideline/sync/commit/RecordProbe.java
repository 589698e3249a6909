package tideline.sync.commit;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.merge.RecordState;
import tideline.store.api.View;
import tideline.sync.host.Environment;
import tideline.sync.wire.Message.CompareWrites;
import tideline.sync.wire.Message.WritesCompared;

/**
 * Tells from a replica's records whether it has had some writes that its log no longer has. Applying a write again changes
 * nothing, unless the tombstone that did away with it has been reclaimed. Both ends' work blocks.
 */
public final class RecordProbe {
    /** A frame of a comparison holds no more. */
    public static final int MOST_PACKED_BYTES = 7 << 20;

    private static final int MOST_BYTES = 2 << 20;

    private enum Finding {
        HELD,
        LACKED,
        UNKNOWN
    }

    private record Version(Tag tag, long stamp, long values) {}

    private RecordProbe() {}

    /** The first few writes, without their values. Null if the log cannot give them, or no frame hold them. */
    public static @Nullable Block questionAbout(TickSpan span, Environment env) {
        List<Write> writes = span.readFirst(env.storage(), CompareWrites.MOST_HASHES, MOST_BYTES).stream()
                .map(RecordProbe::withoutValues)
                .toList();
        return Blocks.encode(writes, env.lineage()).stream()
                .findFirst()
                .filter(block -> block.bytes().length <= MOST_PACKED_BYTES)
                .orElse(null);
    }

    /** @param view it must show the writes' tags */
    public static WritesCompared answer(List<Write> writes, View view, CausalContext reclaimed) {
        var records = new RecordOutlines(view, writes);
        List<Finding> findings = RecordOutlines.byRecord(writes, write -> find(write, records, reclaimed));
        int same = (int) findings.stream().takeWhile(Finding.HELD::equals).count();
        return new WritesCompared(same, findings.contains(Finding.LACKED) ? writes.size() - same : 0, List.of());
    }

    static boolean lacks(Write write, RecordOutlines records, CausalContext reclaimed) {
        return find(write, records, reclaimed) == Finding.LACKED;
    }

    private static Finding find(Write write, RecordOutlines records, CausalContext reclaimed) {
        if (!(records.of(write) instanceof RecordState state)) {
            return Finding.UNKNOWN;
        }
        List<Version> before = versionsOf(state);
        if (before.stream().anyMatch(version -> version.tag().equals(write.tag()))) {
            boolean isSame = before.stream()
                    .anyMatch(version -> version.tag().equals(write.tag()) && version.stamp() == write.stamp());
            return isSame ? Finding.HELD : Finding.LACKED;
        }
        if (reclaimed.covers(write.tag())) {
            return Finding.UNKNOWN;
        }
        return versionsOf(state.merge(RecordState.of(write))).equals(before) ? Finding.HELD : Finding.LACKED;
    }

    private static List<Version> versionsOf(RecordState state) {
        return state.survivors().stream()
                .map(version -> new Version(version.tag(), version.stamp(), version.countValues()))
                .toList();
    }

    private static Write withoutValues(Write write) {
        List<Field> fields = write.fields().stream()
                .map(field -> field.json() == null ? field : Field.of(field.name(), "0"))
                .toList();
        return new Write(
                write.tag(),
                write.stamp(),
                write.op(),
                write.merge(),
                write.key(),
                fields,
                write.replaces(),
                write.isSparing());
    }
}
