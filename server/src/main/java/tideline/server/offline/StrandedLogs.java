package tideline.server.offline;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.SalvagedLog;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.entry.EntrySlice;
import tideline.record.merge.Entries;
import tideline.record.merge.RecordState;
import tideline.record.origin.OwedRemovals;
import tideline.server.http.Problem;

/** What the stranded writes of the set-aside logs add up to, in some of the records. */
final class StrandedLogs {
    private static final Logger LOG = LoggerFactory.getLogger(StrandedLogs.class);

    /** One record's. */
    static final class Writes {
        private ByteWriter entries = new ByteWriter(0);
        private int reducedBytes;
        private int count;

        RecordState state() {
            return new RecordState(entries.toBytes());
        }

        int count() {
            return count;
        }

        /** Reducing at each write would take the square of the time, for a record that grows. */
        private void add(Write write) {
            count++;
            addUncounted(write);
        }

        private void addUncounted(Write write) {
            boolean isFirst = entries.size() == 0;
            Entries.append(write, entries);
            if (!isFirst && entries.size() > 2 * reducedBytes) {
                entries = new ByteWriter(0).raw(state().reduced().bytes());
                reducedBytes = entries.size();
            }
        }
    }

    private final Map<Key, Writes> records = new LinkedHashMap<>();
    private final Lineage lineage;
    private final String replica;
    private final CausalContext held;
    private final Predicate<Key> isWanted;
    private final Function<Key, RecordState> stored;

    /** What the log that is being read had before its latest gap. Null until there has been one. */
    private @Nullable CausalContext beforeGap;

    /** @param stored gives a record as the replica's store and those that were set aside have it */
    StrandedLogs(
            Lineage lineage,
            String replica,
            CausalContext held,
            Predicate<Key> isWanted,
            Function<Key, RecordState> stored) {
        this.lineage = lineage;
        this.replica = replica;
        this.held = held;
        this.isWanted = isWanted;
        this.stored = stored;
    }

    void read(SalvagedLog log) {
        CausalContext logged = null;
        beforeGap = null;
        for (var segments = log.lastSegments(1, before -> !held.covers(before)).iterator(); segments.hasNext(); ) {
            SalvagedLog.Remains segment = segments.next();
            ClockMap checkpoint = log.checkpointOf(segment.segment());
            logged = logged == null ? new CausalContext(lineage, checkpoint) : logged;
            beforeGap = logged.covers(checkpoint) ? beforeGap : logged.copy();
            logged.add(checkpoint);
            for (Block block : segment.blocks()) {
                beforeGap = logged.admits(block.ranges()) ? beforeGap : logged.copy();
                logged.add(block.ranges());
                if (!held.covers(block.ranges())) {
                    block.writes().forEach(this::add);
                }
            }
        }
    }

    /** The caller may take from it. */
    Map<Key, Writes> records() {
        return records;
    }

    /** For one that the outbox has. A log may have it too, which changes nothing. */
    void addParked(Write write) {
        if (isWanted.test(write.key())) {
            records.computeIfAbsent(write.key(), _ -> new Writes()).addUncounted(write);
        }
    }

    private void add(Write write) {
        if (!held.covers(write.tag()) && isWanted.test(write.key())) {
            Writes writes = records.computeIfAbsent(write.key(), _ -> new Writes());
            writes.add(write);
            if (beforeGap != null) {
                reportDoubt(write, writes, beforeGap);
            }
        }
    }

    /**
     * A write that removes a field names every value that it finds there. One from before the gap that it does not name had
     * either been replaced by a write which is destroyed, or was logged and not yet shown. Nothing says which, so it stays.
     * Of another writer this log does not even say what it could have seen.
     */
    private void reportDoubt(Write write, Writes soFar, CausalContext logged) {
        Set<EntrySlice> set = new HashSet<>();
        Set<EntrySlice> removed = new HashSet<>();
        write.fields().forEach(field -> (field.json() == null ? removed : set).add(EntrySlice.of(field.name())));
        if ((write.op() == Op.PATCH && removed.isEmpty())
                || write.replaces().stream().allMatch(replaced -> held.covers(replaced.tag()))
                || !replica.equals(lineage.writerOf(write.tag().clock()))) {
            return;
        }
        boolean isInDoubt = stored.apply(write.key()).merge(soFar.state()).survivors().stream()
                .filter(version -> version.stamp() < write.stamp() && logged.covers(version.tag()))
                .flatMap(version -> OwedRemovals.namesWithValues(version).stream())
                .anyMatch(name -> name.isNone()
                        ? write.op() == Op.DELETE
                        : write.op() == Op.PATCH ? removed.contains(name) : !set.contains(name));
        if (isInDoubt) {
            LOG.warn(
                    "look at {} after the import: it keeps values that a destroyed write may have replaced",
                    Problem.quote(write.key().collection() + "/" + write.key().id()));
        }
    }
}
