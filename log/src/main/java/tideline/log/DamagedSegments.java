package tideline.log;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import tideline.base.disk.Disk;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.block.Block;

/**
 * The segments that cannot be read whole, and what is missing from each. A peer that holds that is served the rest, and
 * any other needs a snapshot. This is only in memory, and a later read can lift it: the files stay until they are
 * dropped like any others, since they may have a sound copy of writes that no peer has. Thread-safe.
 */
final class DamagedSegments {
    private record Damage(Segment segment, ClockMap missing, boolean wasRefused, SoftReference<List<Block>> blocks) {}

    private final Disk disk;
    private final Lineage lineage;
    private final SegmentCatalog catalog;
    private final Map<Long, Damage> byNumber = new ConcurrentSkipListMap<>();

    DamagedSegments(Disk disk, Lineage lineage, SegmentCatalog catalog) {
        this.disk = disk;
        this.lineage = lineage;
        this.catalog = catalog;
    }

    /** Reads what is left of a segment. */
    void note(Segment segment) {
        ReadableBlocks remains = ReadableBlocks.of(disk, segment.name(), segment.sizeBytes());
        CausalContext after = new CausalContext(lineage, segment.after());
        // The open segment may have grown since.
        List<Block> blocks = remains.blocks().stream()
                .filter(block -> after.covers(block.ranges()))
                .toList();
        var missing =
                new MissingWrites(new CausalContext(lineage, segment.head().checkpoint()));
        blocks.forEach(block -> missing.pass(block.ranges()));
        byNumber.put(
                segment.number(),
                new Damage(segment, missing.upTo(segment.after()), remains.wasRefused(), new SoftReference<>(blocks)));
    }

    void lift(Segment segment) {
        byNumber.remove(segment.number());
    }

    boolean has(Segment segment) {
        return byNumber.get(segment.number()) instanceof Damage damage
                && damage.segment().name().equals(segment.name())
                && damage.segment().end() == segment.end();
    }

    /** The position after the last of them, or 0. */
    long end() {
        return current().stream()
                .mapToLong(damage -> damage.segment().end())
                .max()
                .orElse(0);
    }

    /** Those that the disk may yet give. */
    List<Long> refused() {
        return current().stream()
                .filter(Damage::wasRefused)
                .map(damage -> damage.segment().number())
                .toList();
    }

    /** What a peer must hold besides the cutoff, to be served a delta. */
    List<ClockMap> missing() {
        return byNumber.isEmpty()
                ? List.of()
                : current().stream().map(Damage::missing).toList();
    }

    /**
     * The next blocks that {@code held} lacks. Nothing says at which positions they lie, so the position moves only once
     * there are no more, and until then it is {@code held} that must grow.
     */
    LogRead readAround(Segment segment, long position, CausalContext held, int maxBytes) {
        Damage damage = byNumber.get(segment.number());
        List<Block> blocks = damage == null ? null : damage.blocks().get();
        if (damage == null || blocks == null) {
            return new LogRead.Damaged(segment.end());
        }
        if (!held.covers(damage.missing())) {
            return new LogRead.Gone();
        }
        List<Block> found = new ArrayList<>();
        long foundBytes = 0;
        for (Block block : blocks) {
            if (!held.covers(block.ranges())) {
                if (foundBytes >= maxBytes) {
                    return new LogRead.Found(found, position);
                }
                found.add(block);
                foundBytes += block.bytes().length;
            }
        }
        return new LogRead.Found(found, damage.segment().end());
    }

    /** Forgets those that have been dropped, or that were read whole and repacked after all. */
    private List<Damage> current() {
        SegmentIndex index = catalog.index();
        byNumber.values()
                .removeIf(damage -> !(index.numbered(damage.segment().number()) instanceof Segment now
                        && now.name().equals(damage.segment().name())));
        return List.copyOf(byNumber.values());
    }
}
