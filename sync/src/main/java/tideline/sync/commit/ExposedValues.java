package tideline.sync.commit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.FramedFile;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Stamps;
import tideline.clock.WallTime;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.entry.RecordVersion;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.record.origin.RecordScan;
import tideline.store.api.RecordCursor;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * This replica's values since an operator gave up writes, of which one may have had a stamp from ahead. Should that write come
 * back, its record would drop those values for it. So they are saved just before, and {@code LateRemovals} raises them afterwards.
 * On the commit lane, unless a method says otherwise.
 *
 * <pre>exposed-NUMBER      one frame, of (collection | id | a version's entry)...</pre>
 */
public final class ExposedValues {
    private static final String KEY = "given-up-ahead";
    private static final String PREFIX = "exposed-";
    private static final int FILE_BYTES = 256 << 10;
    private static final long RETRY_MILLIS = 1_000;

    public record Value(Key key, RecordVersion version) {}

    /** @param lowestStamp of the writes that are exposed */
    private record Loss(ClockMap former, long lowestStamp) {}

    private final Environment env;
    private final Disk disk;
    private volatile @Nullable Loss loss;

    /** Whether writes may be on their way into the store, so that each own write must be saved as it is logged. */
    private volatile boolean areDue;

    private volatile boolean isInstalling;
    private long lastNumber;

    ExposedValues(Environment env) {
        this.env = env;
        disk = env.outbox().folder();
        if (env.outbox().root().get(KEY) instanceof byte[] saved) {
            var in = new ByteReader(saved);
            loss = new Loss(ClockMap.readFrom(in), in.fixedLong());
            List<String> files = files();
            areDue = !files.isEmpty();
            lastNumber = areDue ? Long.parseLong(files.getLast().substring(PREFIX.length())) : 0;
        }
    }

    /** All that the replica had shown, or nothing if no value is exposed. From any thread, as is the next. */
    public ClockMap former() {
        return loss instanceof Loss known ? known.former : ClockMap.EMPTY;
    }

    public boolean areDue() {
        return areDue;
    }

    /** Just before the shown map is lowered. A blind write names its own origin if its writer had seen a stamp from ahead. */
    public void noteLoss(ClockMap shown, WallTime now) {
        var stamps = new LongSummaryStatistics();
        stamps.accept(loss instanceof Loss earlier ? earlier.lowestStamp : Stamps.next(0, now.millis()));
        boolean[] anyIsAhead = {now.isBehind(env.outbox().highestStamp())};
        env.outbox().forEach(entry -> {
            if (entry.parcel().isBlind()) {
                entry.parcel()
                        .blocks()
                        .forEach(block -> block.writes().forEach(write -> {
                            stamps.accept(write.stamp());
                            anyIsAhead[0] |= now.allowsSubstamps()
                                    ? write.origin() != null
                                    : now.asOf(write.stamp())
                                            .isBehind(env.outbox().highestStamp());
                        }));
            }
        });

        if (anyIsAhead[0]) {
            var known = new Loss(former().union(shown), stamps.getMin());
            var out = new ByteWriter();
            known.former.writeTo(out);
            env.outbox().root().stage(KEY, out.fixedLong(known.lowestStamp).toBytes());
            loss = known;
            areDue = true;
        }
    }

    /** The saved files, or none while the store has yet to show some of the writes that have come back. */
    public List<String> takeReady() {
        if (!areDue || isInstalling || missingIn(env.store().applied()) != missingIn(env.newest())) {
            return List.of();
        }
        areDue = false;
        return files();
    }

    /** Lowest rank first. */
    public List<Value> read(String file) {
        List<Value> values = new ArrayList<>();
        for (byte[] frame : FramedFile.framesIn(Objects.requireNonNullElse(disk.readIfAble(file), new byte[0]))) {
            for (var in = new ByteReader(frame); in.remaining() > 0; ) {
                var key = new Key(in.string(), in.string());
                new RecordState(in.sized()).survivors().forEach(version -> values.add(new Value(key, version)));
            }
        }
        values.sort(Comparator.comparing(Value::version).reversed());
        return values;
    }

    /** @param readable what the store showed before those files were taken */
    public void noteRaised(List<String> files, ClockMap readable) {
        files.forEach(disk::delete);
        if (loss != null && !areDue && missingIn(readable) == 0) {
            loss = null;
            env.outbox().root().stage(KEY, null);
        }
    }

    /** Before a snapshot is merged in. Any record may be in it, so this reads the whole store. On the loop. */
    public void saveBefore(ClockMap snapshot, Runnable then) {
        if (loss == null || missingIn(env.newest().union(snapshot)) == missingIn(env.newest())) {
            then.run();
            return;
        }
        areDue = true;
        Runnable scan = () -> save((view, saving) -> {
            for (RecordCursor records = view.all(null); records.next(); ) {
                saving.add(records.key(), records.stored());
            }
        });
        env.runRetryable(Lane.BULK, "saving values that a snapshot may hide", scan, isSaved -> {
            if (isSaved) {
                then.run();
            } else {
                env.loop().schedule(RETRY_MILLIS, () -> saveBefore(snapshot, then));
            }
        });
    }

    /** On the loop. */
    void expectSnapshot(boolean isExpected) {
        isInstalling = isExpected;
    }

    /** @throws DiskFullException if the blocks must not be logged */
    void saveBefore(List<Block> blocks) {
        if (!(loss instanceof Loss known)) {
            return;
        }
        CausalContext former = env.causalContext(known.former);
        List<Key> keys = blocks.stream()
                .filter(block -> block.highestStamp() >= known.lowestStamp && former.overlap(block.ranges()) > 0)
                .flatMap(block -> block.writes().stream())
                .filter(write -> write.stamp() >= known.lowestStamp && former.covers(write.tag()))
                .map(Write::key)
                .distinct()
                .toList();
        if (!keys.isEmpty()) {
            areDue = true;
            save((view, saving) -> keys.forEach(key -> saving.add(key, view.find(key))));
        }
    }

    /** The blocks are logged, so a full disk can no longer refuse them. */
    void saveAfter(List<Block> blocks) {
        if (areDue) {
            DiskRoom.suffices(() -> save((_, saving) -> blocks.stream()
                    .filter(block -> IntStream.range(0, block.ranges().size())
                            .anyMatch(span -> isOwn(block.ranges().clock(span))))
                    .flatMap(block -> block.writes().stream())
                    .forEach(write -> saving.add(write.key(), RecordState.of(write)))));
        }
    }

    private void save(BiConsumer<View, Saving> work) {
        var saving = new Saving();
        try (View view = env.store().view()) {
            work.accept(view, saving);
        } catch (StoreDamagedException damage) {
            env.storeHealth().note(damage);
        }
        saving.flush();
    }

    private boolean isOwn(long clock) {
        return env.name().equals(env.lineage().writerOf(clock));
    }

    private long missingIn(ClockMap held) {
        return env.causalContext(held).countMissing(former());
    }

    private List<String> files() {
        return disk.list().stream()
                .filter(file -> file.startsWith(PREFIX) && !file.endsWith(Disk.DRAFT))
                .toList();
    }

    private synchronized String nextFile() {
        return "%s%012d".formatted(PREFIX, ++lastNumber);
    }

    private final class Saving {
        private final CausalContext former = env.causalContext(former());
        private final ByteWriter frame = new ByteWriter();

        void add(Key key, StoredRecord record) {
            RecordScan.forEachEntry(record, entry -> {
                if (!entry.isTombstone() && isOwn(entry.clock) && !former.covers(entry.clock, entry.tick)) {
                    var version = new ByteWriter();
                    entry.version().writeTo(version);
                    frame.string(key.collection()).string(key.id()).sized(version.toBytes());
                }
                if (frame.size() >= FILE_BYTES) {
                    flush();
                }
            });
        }

        void flush() {
            if (frame.size() > 0) {
                byte[] bytes = frame.toBytes();
                disk.replace(
                        nextFile(),
                        new ByteWriter()
                                .raw(FramedFile.headerOf(bytes))
                                .raw(bytes)
                                .toBytes());
                frame.clear();
            }
        }
    }
}
