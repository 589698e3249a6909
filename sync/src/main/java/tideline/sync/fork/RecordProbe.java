package tideline.sync.fork;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.entry.RecordVersion;
import tideline.record.merge.RecordState;
import tideline.record.origin.RebuiltWrites;
import tideline.record.projection.ValueDigest;
import tideline.record.update.BranchLists;
import tideline.store.api.View;
import tideline.sync.host.Environment;
import tideline.sync.wire.Message.CompareWrites;

/**
 * Tells from a replica's records whether it has had some writes that its log no longer has. Applying a write again changes
 * nothing, unless the tombstone that did away with it has been reclaimed. Beyond that, only a {@link TickIndex} can show that the
 * replica had other writes in their place. Both ends' work blocks.
 */
public final class RecordProbe {
    /** A frame of a comparison holds no more. */
    public static final int MOST_PACKED_BYTES = 7 << 20;

    private static final int MOST_BYTES = 2 << 20;

    enum Finding {
        /** The record has what the write set, or a reset that had seen just that. */
        STANDS,
        /** Applying the write would change nothing. */
        REPLACED,
        LACKED,
        UNKNOWN
    }

    /**
     * So many of the first writes are the same, and so many then follow from the first that may not be.
     *
     * @param copies of what stands of this replica's writes under the latter tags
     */
    public record Verdict(int same, int different, List<Write> copies) {}

    private record Version(Tag tag, long stamp, long values) {}

    private RecordProbe() {}

    /** The first few writes, with digests for values. Null if the log cannot give them, or no frame hold them. */
    public static @Nullable Block questionAbout(TickSpan span, Environment env) {
        List<Write> writes = span.readFirst(env.storage(), CompareWrites.MOST_HASHES, MOST_BYTES).stream()
                .map(RecordProbe::withDigests)
                .toList();
        return Blocks.encode(writes, env.lineage()).stream()
                .findFirst()
                .filter(block -> block.bytes().length <= MOST_PACKED_BYTES)
                .orElse(null);
    }

    /** Whether each write's own record shows that it was held. The view must show their tags, here and below. */
    public static boolean areAllHeld(List<Write> writes, View view, CausalContext reclaimed) {
        var records = new RecordOutlines(view, writes);
        return RecordOutlines.byRecord(writes, write -> find(write, records, reclaimed)).stream()
                .allMatch(RecordProbe::isHeld);
    }

    /** For consecutive writes of one clock. */
    public static Verdict judge(List<Write> writes, View view, CausalContext reclaimed, TickIndex index) {
        var records = new RecordOutlines(view, writes);
        List<Finding> findings = RecordOutlines.byRecord(
                writes, write -> index.hasRivalOf(write) ? Finding.LACKED : find(write, records, reclaimed));
        int firstLacked = findings.indexOf(Finding.LACKED);
        // Copying a write from before the fork could bring a deleted value back.
        int same = findings.subList(0, firstLacked < 0 ? writes.size() : firstLacked)
                        .lastIndexOf(Finding.STANDS)
                + 1;
        while (same < writes.size() && isHeld(findings.get(same))) {
            same++;
        }
        if (firstLacked < 0) {
            return new Verdict(same, 0, List.of());
        }
        long agreedTick = writes.get(same).tag().tick() - 1;
        List<Write> copies = new ArrayList<>();
        int end = same;
        for (long bytes = 0; end < writes.size() && bytes < MOST_BYTES; end++) {
            Tag tag = writes.get(end).tag();
            if (findings.get(end) != Finding.STANDS
                    && index.keyOf(tag.tick()) instanceof Key key
                    && copyOf(tag, key, agreedTick, view) instanceof Write copy) {
                copies.add(copy);
                bytes += copy.heapBytes();
            }
        }
        return new Verdict(same, end - same, copies);
    }

    private static @Nullable Write copyOf(Tag tag, Key key, long agreedTick, View view) {
        List<Write> rebuilt =
                RebuiltWrites.of(key, view.find(key).reduceQuickly(), tag.clock(), tick -> tick == tag.tick());
        // Mere tombstones go as they are, since a copy would also claim that the record exists.
        boolean onlyRemoves = rebuilt.stream().allMatch(write -> write.op() == Op.DELETE);
        List<Write> copies = onlyRemoves ? rebuilt : ForkCopies.copiesOf(rebuilt, agreedTick, tag, view);
        return copies.isEmpty() ? null : copies.getFirst();
    }

    private static boolean isHeld(Finding finding) {
        return finding == Finding.STANDS || finding == Finding.REPLACED;
    }

    /** @param write {@link #withDigests} */
    static Finding find(Write write, RecordOutlines records, CausalContext reclaimed) {
        if (!(records.of(write) instanceof RecordState state)) {
            return Finding.UNKNOWN;
        }
        List<RecordVersion> underTag = state.survivors().stream()
                .filter(version -> version.tag().equals(write.tag()))
                .toList();
        if (!underTag.isEmpty()) {
            return underTag.stream().anyMatch(version -> WriteTraces.isLeftOf(write, version))
                    ? Finding.STANDS
                    : Finding.LACKED;
        }
        if (BranchLists.hasIncrement(write)
                && state.survivors().stream().anyMatch(version -> WriteTraces.cancelsTotalOf(write, version))) {
            return Finding.STANDS;
        }
        if (reclaimed.covers(write.tag())) {
            return Finding.UNKNOWN;
        }
        if (!versionsOf(state.merge(RecordState.of(write))).equals(versionsOf(state))) {
            return Finding.LACKED;
        }
        // A later total of the other branch overwrites this one too, and yet lacks its increment.
        return BranchLists.hasIncrement(write) ? Finding.UNKNOWN : Finding.REPLACED;
    }

    private static List<Version> versionsOf(RecordState state) {
        return state.survivors().stream()
                .map(version -> new Version(version.tag(), version.stamp(), version.countValues()))
                .toList();
    }

    static Write withDigests(Write write) {
        List<Field> fields = write.fields().stream()
                .map(field -> field.json() == null ? field : new Field(field.name(), ValueDigest.of(field.json())))
                .toList();
        return new Write(
                write.tag(),
                write.stamp(),
                write.op(),
                write.merge(),
                write.key(),
                fields,
                write.replaces(),
                write.isSparing(),
                write.author());
    }
}
