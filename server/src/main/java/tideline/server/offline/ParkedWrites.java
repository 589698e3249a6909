package tideline.server.offline;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tideline.base.disk.FileDisk;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Write;
import tideline.record.origin.BlindEdit;
import tideline.record.origin.OwedRemovals;
import tideline.server.DataFolder;
import tideline.sync.migration.OldOutlines;

/**
 * The parked parcels of a stopped replica, as {@code accept-loss} will find them. Those that follow on from the log will be
 * admitted, so they count as held. Those behind a hole are stranded.
 */
final class ParkedWrites implements AutoCloseable {
    private final Outbox outbox;
    private final Lineage lineage;
    private final String writer;
    private final CausalContext logged;
    private final ClockMap reachable;

    ParkedWrites(DataFolder folder, Lineage lineage, ClockMap newest) {
        this.lineage = lineage;
        writer = folder.name();
        outbox = Outbox.open(new FileDisk(folder.outbox()), lineage, Integer.MAX_VALUE);
        logged = new CausalContext(lineage, newest);
        reachable = outbox.reachableFrom(newest);
    }

    /** The log, with the parcels that follow on from it. */
    ClockMap reachable() {
        return reachable;
    }

    void forEachFollowingOn(Consumer<Write> action) {
        var held = new CausalContext(lineage, reachable);
        forEach(write -> held.covers(write.tag()), action);
    }

    /** Only this replica's own. */
    void forEachStranded(Consumer<Write> action) {
        var held = new CausalContext(lineage, reachable);
        forEach(
                write -> !held.covers(write.tag())
                        && outbox.mayBeWrittenBy(writer, write.tag().clock()),
                action);
    }

    /**
     * No removal will meet a stranded value, so whoever copies one must leave out what this replica's blind writes would
     * have replaced.
     */
    List<OldOutlines.Owed> owedByBlindWrites(Predicate<Key> isWanted) {
        List<OldOutlines.Owed> owed = new ArrayList<>();
        outbox.forEach(entry -> {
            Parcel parcel = entry.parcel();
            if (parcel.isBlind()
                    && outbox.mayBeWrittenBy(writer, parcel.lastTags().clock(0))) {
                writesOf(parcel)
                        .filter(write -> write.merge() == Merge.KEEP && isWanted.test(write.key()))
                        .forEach(write -> {
                            var removals = new OwedRemovals();
                            removals.add(BlindEdit.of(write), write.stamp());
                            owed.add(new OldOutlines.Owed(parcel.needs(), write.key(), removals));
                        });
            }
        });
        return owed;
    }

    @Override
    public void close() {
        outbox.close();
    }

    private void forEach(Predicate<Write> isWanted, Consumer<Write> action) {
        outbox.forEach(entry -> {
            if (!logged.covers(entry.parcel().lastTags())) {
                writesOf(entry.parcel())
                        .filter(write -> !logged.covers(write.tag()) && isWanted.test(write))
                        .forEach(action);
            }
        });
    }

    private static Stream<Write> writesOf(Parcel parcel) {
        return parcel.blocks().stream().flatMap(block -> block.writes().stream());
    }
}
