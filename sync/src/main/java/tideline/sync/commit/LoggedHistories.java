package tideline.sync.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.Checksums;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.LongTable;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.log.LogRead;
import tideline.log.outbox.Parcel;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.DecodedBlock;
import tideline.record.origin.FieldHistory;
import tideline.record.update.UpdatedFields;
import tideline.sync.host.Environment;

/**
 * Reads from the log what has been written, since their needs, to the fields that the parked blind writes set. One reading
 * serves all those parcels, however many passes it takes to admit them. Blocks, and is for one thread at a time.
 */
public final class LoggedHistories {
    /** Half an hour of a railway's writes. Other parked parcels wait meanwhile, and must still be shown within a minute. */
    private static final long MOST_WRITES = 54_000_000;

    private static final int MOST_RECORDS = 50_000;
    private static final int READ_BYTES = 1 << 20;
    private static final long NOWHERE = Long.MAX_VALUE;

    /** Those of one parcel's writes for which a record alone does not say what they replaced. */
    record Doubt(List<Write> writes, ClockMap needs) {}

    private final Environment env;
    private final Map<Key, FieldHistory> byRecord = new HashMap<>();

    /** Most rows are told apart without making a key of them. */
    private LongTable idHashes = new LongTable(0);

    /** The positions in the log between which it has read. */
    private long from = NOWHERE;

    private long next = NOWHERE;

    public LoggedHistories(Environment env) {
        this.env = env;
    }

    /** With the earlier ticks of a blind parcel's clock, which its needs leave out. */
    static ClockMap needsOf(Parcel parcel) {
        TickRanges first = parcel.blocks().getFirst().ranges();
        return first.firstTick(0) == 1
                ? parcel.needs()
                : parcel.needs().union(ClockMap.of(List.of(new Tag(first.clock(0), first.firstTick(0) - 1))));
    }

    /** Frees the memory. */
    public void forget() {
        if (from != NOWHERE) {
            byRecord.clear();
            idHashes = new LongTable(0);
            from = NOWHERE;
            next = NOWHERE;
        }
    }

    /** Reads the histories of parked writes' records, if the log has them. Not on the commit lane, since it may take seconds. */
    void read(List<Doubt> doubts) {
        List<Doubt> inReach = doubts.stream()
                .filter(doubt -> startFor(doubt.needs()) != NOWHERE)
                .toList();
        if (inReach.stream().allMatch(this::hasRead)) {
            return;
        }
        forget();
        for (Doubt doubt : inReach) {
            from = Math.min(from, startFor(doubt.needs()));
            doubt.writes().forEach(this::watch);
        }
        watchParked();
        NavigableSet<Key> keys = new TreeSet<>(Key.ORDER);
        keys.addAll(byRecord.keySet());
        next = from;
        for (long end = env.log().extent().end(); next < end; ) {
            env.runs()
                    .forEachWriteOfRunAt(next, keys, this::add)
                    .ifPresentOrElse(after -> next = after, () -> readBlocks(end));
        }
    }

    /** Takes in what has been logged since. A store's view that was opened before this has nothing more. */
    void readOn() {
        for (long end = env.log().extent().end(); next < end; ) {
            readBlocks(end);
        }
    }

    private boolean hasRead(Doubt doubt) {
        return doubt.writes().stream().allMatch(this::isWatched) && reachBackTo(env.causalContext(doubt.needs()));
    }

    /** Also the writes that are not in doubt. Live writes keep putting some in doubt, and each would need a reading of its own. */
    private void watchParked() {
        CausalContext logged = env.causalContext(env.newest());
        Set<Long> clocks = new HashSet<>();
        env.outbox().forEach(entry -> {
            Parcel parcel = entry.parcel();
            if (parcel.isBlind() && byRecord.size() < MOST_RECORDS && !logged.covers(parcel.lastTags())) {
                parcel.blocks().forEach(block -> block.writes().forEach(this::watch));
                if (!parcel.lacksNeeds() && clocks.add(parcel.lastTags().clock(0))) {
                    from = Math.min(from, startFor(needsOf(parcel)));
                }
            }
        });
    }

    /** The position of the first write after these, or {@link #NOWHERE} if that is out of reach. */
    private long startFor(ClockMap needed) {
        CausalContext needs = env.causalContext(needed);
        long start = env.log().canServe(needs) ? env.log().find(needs) : NOWHERE;
        return env.log().extent().end() - start <= MOST_WRITES ? start : NOWHERE;
    }

    private void readBlocks(long end) {
        if (end - next <= MOST_WRITES
                && env.log().read(next, end, env.causalContext(ClockMap.EMPTY), READ_BYTES)
                        instanceof LogRead.Found found) {
            found.blocks().forEach(block -> add(block.decoded()));
            next = found.next();
        } else {
            forget();
        }
    }

    private void add(Write write) {
        if (of(write.key()) instanceof FieldHistory history) {
            history.add(write);
        }
    }

    /** Whether it has read every write that came after these. */
    boolean reachBackTo(CausalContext needs) {
        return from != NOWHERE
                && from <= env.log().find(needs)
                && env.log().canServe(needs)
                // The store shows a snapshot a moment before the log is raised to it.
                && env.causalContext(env.newest()).covers(env.store().applied());
    }

    /** False for nearly every write, without reading its record. */
    boolean mayResetCounter(Write blind) {
        UpdatedFields updated = env.store().updatedFields();
        return updated.mayHaveCollection(blind.key().collection())
                && (blind.op() != Op.PATCH
                        || blind.fields().stream().anyMatch(field -> updated.mayHaveField(field.name())));
    }

    @Nullable
    FieldHistory of(Key key) {
        return byRecord.get(key);
    }

    private void add(DecodedBlock block) {
        for (int row = 0; row < block.size(); row++) {
            int offset = block.idOffset(row);
            if (idHashes.get(Checksums.of(block.text(), offset, offset + block.idLength(row))) > 0) {
                add(block.write(row));
            }
        }
    }

    private boolean isWatched(Write blind) {
        return of(blind.key()) instanceof FieldHistory history
                && history.totals().watches(blind)
                && blind.fields().stream().allMatch(field -> history.watches(field.name()));
    }

    private void watch(Write blind) {
        if ((blind.merge() == Merge.KEEP && !blind.fields().isEmpty()) || mayResetCounter(blind)) {
            FieldHistory history = byRecord.computeIfAbsent(blind.key(), _ -> new FieldHistory());
            blind.fields().forEach(field -> history.watch(field.name()));
            history.totals().watch(blind);
            byte[] id = blind.key().id().getBytes(UTF_8);
            idHashes.raise(Checksums.of(id, 0, id.length), 1);
        }
    }
}
