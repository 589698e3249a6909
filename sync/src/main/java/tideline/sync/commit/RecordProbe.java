package tideline.sync.commit;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.Checksums;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.entry.RecordVersion;
import tideline.record.merge.RecordState;
import tideline.record.origin.ForkedSet;
import tideline.record.origin.WriteRemains;
import tideline.store.api.View;
import tideline.sync.host.Environment;
import tideline.sync.wire.ForkMessage.Finding;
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

    private static final byte[] NO_VALUE = {'0'};
    private static final int DIGEST_BITS = 0xffffff;

    private record Version(Tag tag, long stamp, long values) {}

    private RecordProbe() {}

    /** The first few writes, without their values. Null if the log cannot give them, or no frame hold them. */
    public static @Nullable Block questionAbout(TickSpan span, Environment env) {
        List<Write> writes = span.readFirst(env, CompareWrites.MOST_HASHES, MOST_BYTES).stream()
                .map(RecordProbe::withoutValues)
                .toList();
        return Blocks.encode(writes, env.lineage()).stream()
                .findFirst()
                .filter(block -> block.bytes().length <= MOST_PACKED_BYTES)
                .orElse(null);
    }

    /**
     * @param writes each clock's in tick order, and {@linkplain #withoutValues without their values}
     * @param view it must show their tags
     */
    public static List<Finding> findAll(List<Write> writes, View view, CausalContext reclaimed) {
        var records = new RecordOutlines(view, writes);
        Map<Long, ForkedSet> sets = writes.stream()
                .collect(Collectors.groupingBy(
                        write -> write.tag().clock(),
                        Collectors.collectingAndThen(
                                Collectors.toList(),
                                some -> new ForkedSet(some, some.getLast().tag().tick()))));
        return RecordOutlines.byRecord(
                writes,
                write -> find(
                        write,
                        view.scope().held().contains(write.key()) ? records.of(write) : null,
                        Objects.requireNonNull(sets.get(write.tag().clock())),
                        reclaimed));
    }

    /** All that the previous release can be told of them. */
    public static WritesCompared summaryOf(List<Finding> findings) {
        int same = (int) findings.stream()
                .takeWhile(each -> each != Finding.UNKNOWN && each != Finding.LACKED)
                .count();
        return new WritesCompared(same, findings.contains(Finding.LACKED) ? findings.size() - same : 0, List.of());
    }

    /** @param state null if it is too large to tell, or lies outside the scope */
    private static Finding find(Write write, @Nullable RecordState state, ForkedSet set, CausalContext reclaimed) {
        if (state == null) {
            return Finding.UNKNOWN;
        }
        for (RecordVersion version : state.survivors()) {
            if (version.tag().equals(write.tag())) {
                return ForkedSet.isLeftOf(write, version, RecordProbe::mayBeDigest) ? Finding.PRESENT : Finding.LACKED;
            }
            if (ForkedSet.mayBeCopy(version.clock(), write.tag().clock())
                    && ForkedSet.isLeftOf(write, version, RecordProbe::mayBeDigest)) {
                return Finding.COPIED;
            }
        }
        if (versionsOf(state.merge(RecordState.of(write))).equals(versionsOf(state))) {
            boolean mayBeDestroyed = set.isMixedIn(write.key(), state)
                    && WriteRemains.of(write, set.unmixed(write.key(), state).survivors())
                                    .left()
                            != null;
            return mayBeDestroyed ? Finding.OVERWRITTEN : Finding.SUPERSEDED;
        }
        return reclaimed.covers(write.tag()) ? Finding.UNKNOWN : Finding.LACKED;
    }

    private static List<Version> versionsOf(RecordState state) {
        return state.survivors().stream()
                .map(version -> new Version(version.tag(), version.stamp(), version.countValues()))
                .toList();
    }

    /** The previous release sends no digests, and the outline of a large record has no values. */
    private static boolean mayBeDigest(byte[] digest, byte[] value) {
        return Arrays.equals(digest, NO_VALUE)
                || Arrays.equals(value, NO_VALUE)
                || Arrays.equals(digest, digestOf(value));
    }

    private static byte[] digestOf(byte[] value) {
        return Integer.toUnsignedString(Checksums.of(value, 0, value.length) & DIGEST_BITS)
                .getBytes(StandardCharsets.UTF_8);
    }

    /** Each gives way to a digest, since a reverted machine can give one tag and one stamp to two values of a field. */
    public static Write withoutValues(Write write) {
        List<Field> fields = write.fields().stream()
                .map(field -> field.json() == null ? field : new Field(field.name(), digestOf(field.json())))
                .toList();
        return write.withBody(write.op(), fields);
    }
}
