package tideline.query.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.store.row.KeyRange;

/**
 * A change to some {@link SegmentLevels}: rows that die, and a level's worth of new ones. It keeps its new segments until it is
 * closed. One thread fills it, though another may close it meanwhile.
 */
public final class LevelsEdit implements AutoCloseable {
    private final SegmentFolder folder;
    private final Map<IndexSegment, BitSet> kills = new HashMap<>();
    private final List<IndexSegment> added = new ArrayList<>();
    private ClockMap tombstoneReach = ClockMap.EMPTY;
    private boolean closed;
    private boolean continuesLevel;

    public LevelsEdit(SegmentFolder folder) {
        this.folder = folder;
    }

    /** For the new rows. It must be {@linkplain SegmentBuilder#finish finished}. */
    public SegmentBuilder newBuilder(int dictionaryCount, long maxHeapBytes) {
        return new SegmentBuilder(dictionaryCount, maxHeapBytes, this::add);
    }

    synchronized boolean hasNewSegments() {
        return !added.isEmpty();
    }

    /** Says that its rows follow those of an earlier edit, and are to be in one level with them. */
    void continueLevel() {
        continuesLevel = true;
    }

    boolean continuesLevel() {
        return continuesLevel;
    }

    /** Kills the row that a reader stands on. */
    public void kill(BlockTableReader row) {
        killsIn(row.segment()).set(row.item());
    }

    /** Only the live ones, since the death of a row that is dead already would be taken to make its successor stale. */
    public void killAll(SegmentLevels levels, KeyRange range) {
        for (LiveSegment live : levels.segments().toList()) {
            IndexSegment segment = live.segment();
            int from = segment.rows().firstAtOrAfter(range.from());
            int until = range.until() instanceof byte[] key ? segment.rows().firstAtOrAfter(key) : segment.rowCount();
            if (from < until) {
                killsIn(segment).set(from, until);
                killsIn(segment).andNot(live.dead());
            }
        }
    }

    /** Says how far the tombstones reached that its rows have applied, and forgotten. */
    public synchronized void noteTombstones(ClockMap reach) {
        tombstoneReach = tombstoneReach.union(reach);
    }

    public synchronized ClockMap tombstoneReach() {
        return tombstoneReach;
    }

    /** Takes over another's kills. */
    public synchronized void takeKills(LevelsEdit other) {
        other.kills.forEach((segment, rows) -> killsIn(segment).or(rows));
        other.kills.clear();
    }

    /** Takes over all of another, whose new rows lie in a range of keys of their own. */
    public synchronized void take(LevelsEdit other) {
        takeKills(other);
        noteTombstones(other.tombstoneReach);
        added.addAll(other.added);
        other.added.clear();
    }

    @Override
    public synchronized void close() {
        closed = true;
        folder.release(added);
        added.clear();
    }

    LiveSegment afterKills(LiveSegment live) {
        return kills.get(live.segment()) instanceof BitSet rows ? live.without(rows) : live;
    }

    /**
     * The new segments, as a level. A merge copies rows while the index moves on, and a row that has died since it was
     * copied has a newer one, or none. So its copy is dead from the start.
     */
    List<LiveSegment> survivorsIn(SegmentLevels now) {
        List<LiveSegment> level = added.stream()
                .sorted(Comparator.comparing(IndexSegment::firstKey, Arrays::compareUnsigned))
                .map(segment -> LiveSegment.of(segment, new BitSet()))
                .toList();
        Map<IndexSegment, BitSet> deadNow = new HashMap<>();
        now.segments().forEach(live -> deadNow.put(live.segment(), live.dead()));
        var staleCopies = new LevelsEdit(folder);
        kills.forEach((segment, rows) -> {
            BitSet dead = deadNow.get(segment);
            if (!level.isEmpty() && (dead == null || dead.intersects(rows))) {
                var copies = new RowFinder(new SegmentLevels(List.of(level)));
                BlockTableReader original = segment.rows();
                rows.stream().filter(row -> dead == null || dead.get(row)).forEach(row -> {
                    original.moveTo(row);
                    if (copies.find(original.key(), 0, original.keySize()) instanceof BlockTableReader copy) {
                        staleCopies.kill(copy);
                    }
                });
            }
        });
        return level.stream()
                .map(staleCopies::afterKills)
                .filter(live -> live.liveRows() > 0)
                .toList();
    }

    private BitSet killsIn(IndexSegment segment) {
        return kills.computeIfAbsent(segment, _ -> new BitSet());
    }

    private void add(ByteWriter contents) {
        IndexSegment segment = folder.add(contents);
        synchronized (this) {
            added.add(segment);
            if (closed) {
                close();
            }
        }
    }
}
