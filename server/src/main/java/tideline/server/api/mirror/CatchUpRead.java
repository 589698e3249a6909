package tideline.server.api.mirror;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.HeapShare;
import tideline.clock.CachedCausalContext;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.query.ViewSource;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.range.RangeSet;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.PartialAnswers;
import tideline.server.api.call.ReadScheduler;
import tideline.server.http.SpooledOutput;
import tideline.store.api.RangeView;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;
import tideline.store.row.KeyRange;
import tideline.store.row.RowKeys;
import tideline.store.snapshot.RowSource;
import tideline.sync.model.ReplicaState;

/**
 * One read that takes one client from its copy to the replica's present state. It sends everything, or the records that the
 * log says have changed, or those in which a scan finds a write that the client lacks.
 */
final class CatchUpRead implements ReadScheduler.Reading {
    // Rough costs, by which the log or a scan is chosen.
    private static final double NANOS_PER_SCANNED_BYTE = 15;
    private static final double NANOS_PER_LOGGED_WRITE = 500;
    private static final double NANOS_PER_LOOKUP = 20_000;

    /** A scan may find nothing for minutes. It then sends spaces, which JSON allows before the next line's value. */
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long BATCH_BYTES = Math.min(HeapShare.READERS.bytes() / 6, 16 << 20);
    private static final long BATCH_KEYS = BATCH_BYTES / 1024;

    private final BlockingReplica replica;
    private final Lineage lineage;
    private final HeadWrites headWrites;
    private final SyncLines.Style style;
    private final RangeSet ranges;
    private final Copy copy;
    private @Nullable Moment reached;
    private long paddedAtNanos = System.nanoTime();

    /** What the client has. */
    sealed interface Copy {
        record None() implements Copy {}

        record Unusable() implements Copy {}

        record At(ClockMap map) implements Copy {}
    }

    CatchUpRead(BlockingReplica replica, HeadWrites headWrites, SyncLines.Style style, RangeSet ranges, Copy copy) {
        this.style = style;
        this.replica = replica;
        this.lineage = replica.storage().lineage();
        this.headWrites = headWrites;
        this.ranges = ranges;
        this.copy = copy;
    }

    /** Once the read has run. */
    Moment reached() {
        return requireNonNull(reached);
    }

    @Override
    public void write(ViewSource views, OutputStream out) throws IOException {
        ReplicaState state = replica.state();
        if (state == ReplicaState.RESTORING) {
            throw PartialAnswers.inPlaceOfSync(replica);
        }
        View opened = views.open();
        try (View view = views.paced(opened)) {
            reached = Moment.of(view, state, headWrites);
            // From after the view was opened, so that it covers whatever the view has lost.
            ClockMap reclaimed = replica.storage().store().reclaimed();
            if (!(copy instanceof Copy.At(ClockMap map))) {
                writeAll(view, out);
                return;
            }
            var held = new CausalContext(lineage, map);
            boolean canScan = held.covers(reclaimed);
            var changed = new ChangedKeys(replica.storage(), ranges, map, view.applied());
            if (changed.isCovered() && !(canScan && isScanCheaper(opened, held.countMissing(view.applied())))) {
                writeLogged(changed, new RangeView(opened, ranges), view, views, out);
                if (changed.isCovered()) {
                    return;
                }
            }
            if (canScan) {
                writeScanned(new CachedCausalContext(held), view, out);
            } else {
                writeAll(view, out);
            }
        }
    }

    private void writeAll(View view, OutputStream out) throws IOException {
        try (var lines = new SyncLines(out, style);
                RecordCursor records = view.all(null)) {
            if (!(copy instanceof Copy.None)) {
                lines.writeReset();
            }
            while (records.next()) {
                if (records.record() instanceof Merged record) {
                    lines.write(record.key(), record, records::stored);
                } else {
                    breakSilence(lines, out);
                }
            }
        }
    }

    private void writeScanned(CachedCausalContext held, View view, OutputStream out) throws IOException {
        try (var lines = new SyncLines(out, style);
                RecordCursor records = view.all(null)) {
            while (records.next()) {
                if (!records.stored().isWithin(held)) {
                    lines.write(records.key(), records.record(), records::stored);
                }
                breakSilence(lines, out);
            }
        }
    }

    /** A tablet's two lines have far fewer records than the fleet writes in an hour. */
    private boolean isScanCheaper(View view, long missedWrites) {
        if (missedWrites < BATCH_KEYS || !(view instanceof RowSource rows)) {
            return false;
        }
        long allBytes = Math.max(1, rows.storedBytes(new KeyRange(RowKeys.first(), null)));
        long scopeBytes = ranges.isAll()
                ? allBytes
                : ranges.ranges().stream()
                        .mapToLong(range -> rows.storedBytes(new KeyRange(range.fromKey(), range.untilKey())))
                        .sum();
        double nanosPerWrite = NANOS_PER_LOGGED_WRITE + NANOS_PER_LOOKUP * scopeBytes / allBytes;
        return scopeBytes * NANOS_PER_SCANNED_BYTE < missedWrites * nanosPerWrite;
    }

    private void breakSilence(SyncLines lines, OutputStream out) throws IOException {
        if (System.nanoTime() - paddedAtNanos > SILENCE_NANOS && out instanceof SpooledOutput client) {
            paddedAtNanos = System.nanoTime();
            lines.flush();
            client.sendSignOfLife(new byte[] {' '});
        }
    }

    /** It pauses for its client only while it holds no lines. A record that is in several batches is sent with each. */
    private void writeLogged(ChangedKeys changed, View unpaced, View view, ViewSource views, OutputStream out)
            throws IOException {
        Set<Key> keys = new HashSet<>();
        try (var lines = new SyncLines(out, style)) {
            for (boolean hasMore = true; hasMore; ) {
                views.checkpoint();
                breakSilence(lines, out);
                hasMore = changed.addSome(keys);
                if (!hasMore || keys.size() >= BATCH_KEYS) {
                    List<Key> large = RenderedRecords.of(keys, unpaced, style, BATCH_BYTES)
                            .writeTo(out);
                    keys.clear();
                    for (Key key : large) {
                        lines.write(key, view.get(key), () -> view.find(key));
                    }
                    lines.flush();
                }
            }
        }
    }
}
