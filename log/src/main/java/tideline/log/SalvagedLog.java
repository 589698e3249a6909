package tideline.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.block.Block;

/**
 * A log that was set aside, because it or its store was damaged, as a source of the writes that no peer may have. It
 * hands them out in order, each once all that it depends on is held, and deletes each segment once all of it is. For one thread at a time.
 */
public final class SalvagedLog {
    private final Disk disk;
    private final List<SegmentName> segments;
    private @Nullable ReadableBlocks first;
    private @Nullable ClockMap firstCheckpoint;

    public SalvagedLog(Disk disk) {
        this.disk = disk;
        this.segments = new ArrayList<>(SegmentName.among(disk.list()));
    }

    /** Makes a log to set aside in place of one that has gone. It has no blocks, and is spent once these writes are held. */
    public static void standIn(Disk disk, ClockMap writes) {
        var head = new SegmentHead(0, writes, ClockMap.EMPTY, ArrivalTimes.at(0));
        disk.replace(
                SegmentName.raw(1).file(), CommitFile.headed(1, head.toBytes()).toBytes());
    }

    /**
     * The next blocks, a segment's at most, that may follow on from {@code held}. Some of their writes may be held
     * already. There are none if it is spent, or must wait for writes that only a peer can give.
     *
     * @param held what is durable in the new log
     * @param caughtUp whether a peer has given all it has. Until then, what follows a gap is not even considered.
     */
    public List<Block> next(CausalContext held, boolean caughtUp) {
        dropHeld(held);
        if (first == null || (firstCheckpoint != null && !held.covers(firstCheckpoint))) {
            return List.of();
        }
        // A damaged head is a gap too, since it alone said what came before the segment.
        int beforeGap = firstCheckpoint == null ? 0 : first.unbroken();
        boolean passesGap = caughtUp && beforeGap < first.blocks().size() && areGapsFilled(first, held);
        CausalContext grown = held.copy();
        List<Block> offered = new ArrayList<>();
        for (Block block : first.blocks().subList(0, passesGap ? first.blocks().size() : beforeGap)) {
            if (!grown.admits(block.ranges())) {
                break;
            }
            if (!grown.covers(block.ranges())) {
                offered.add(block);
                grown.add(block.ranges());
            }
        }
        return offered;
    }

    /** Makes room by deleting the segments that a peer can replace. The next one's head still names their writes. */
    public void giveWay(CausalContext heldByPeer) {
        while (isNextCheckpointIn(heldByPeer)) {
            dropFirst();
        }
    }

    /** Whether every write that it could name was found to be held. */
    public boolean isSpent() {
        return segments.isEmpty();
    }

    /**
     * The writes that this log names but never could give back, since they were cut from it or came by snapshot. Only
     * the store had them. They are several maps, none empty, because the lineage that would join them may be lost.
     */
    public List<ClockMap> cutoff() {
        List<ClockMap> maps = new ArrayList<>();
        for (SegmentName name : segments) {
            if (headOf(name) instanceof SegmentHead head) {
                maps.add(maps.isEmpty() ? head.checkpoint() : head.installed());
            }
        }
        return maps.stream().filter(map -> !map.isEmpty()).toList();
    }

    /** Gives the log that replaces this one as much of the lineage as can be read. It must not have begun. */
    public void passLineageTo(Disk successor) {
        Lineage lineage = new Lineage();
        try (Disk.File file = disk.openToRead(LineageFile.NAME)) {
            if (file != null) {
                LineageFile.load(file, lineage);
            }
        } catch (MalformedException _) {
            // Parents come first, so the clocks before the damage stand by themselves.
        }
        try {
            if (!segments.isEmpty()) {
                remainsOf(segments.getLast())
                        .blocks()
                        .forEach(block -> block.ranges().openings().forEach(lineage::add));
            }
        } catch (MalformedException _) {
            // A parent has been lost. Peers know the rest.
        }
        LineageFile.create(successor, lineage).close();
    }

    /** Every readable block with a write that is not held, whether or not it could follow on. */
    public Stream<Block> unplaced(CausalContext held) {
        return segments.stream()
                .flatMap(name -> remainsOf(name).blocks().stream())
                .filter(block -> !held.covers(block.ranges()));
    }

    /**
     * Whether nothing that can still be read names a write that would be missing once the whole segment is placed. The
     * peer may itself be cut off from whoever has the gap's writes. A delete that overtook its value could be
     * reclaimed before that value came, and the record would then come back.
     */
    private boolean areGapsFilled(ReadableBlocks readableBlocks, CausalContext held) {
        CausalContext placed = held.copy();
        for (Block block : readableBlocks.blocks()) {
            if (!placed.admits(block.ranges())) {
                return false;
            }
            placed.add(block.ranges());
        }
        ClockMap end = segments.size() > 1 ? checkpointOf(segments.get(1)) : null;
        return end != null
                ? placed.covers(end)
                : readableBlocks.blocks().stream()
                        .filter(block -> !held.covers(block.ranges()))
                        .flatMap(block -> block.writes().stream())
                        .flatMap(write -> write.replaces().stream())
                        .allMatch(replaced -> placed.covers(replaced.tag()));
    }

    private void dropHeld(CausalContext held) {
        while (!segments.isEmpty() && isFirstHeld(held)) {
            dropFirst();
        }
    }

    private void dropFirst() {
        long number = segments.removeFirst().number();
        disk.delete(SegmentName.raw(number).file());
        disk.delete(SegmentName.repacked(number).file());
        first = null;
    }

    /** It answers for a whole segment, which spares reading hours of log. */
    private boolean isNextCheckpointIn(CausalContext held) {
        return segments.size() > 1 && checkpointOf(segments.get(1)) instanceof ClockMap after && held.covers(after);
    }

    private boolean isFirstHeld(CausalContext held) {
        if (isNextCheckpointIn(held)) {
            return true;
        }
        if (first == null) {
            first = remainsOf(segments.getFirst());
            firstCheckpoint = checkpointOf(segments.getFirst());
        }
        return (firstCheckpoint == null || held.covers(firstCheckpoint))
                && first.blocks().stream().allMatch(block -> held.covers(block.ranges()));
    }

    private ReadableBlocks remainsOf(SegmentName name) {
        try (Disk.File file = open(name)) {
            return ReadableBlocks.of(file, name);
        }
    }

    private @Nullable ClockMap checkpointOf(SegmentName name) {
        return headOf(name) instanceof SegmentHead head ? head.checkpoint() : null;
    }

    private @Nullable SegmentHead headOf(SegmentName name) {
        try (Disk.File file = open(name)) {
            return ReadableBlocks.headOf(file, name);
        }
    }

    private Disk.File open(SegmentName name) {
        return Objects.requireNonNull(disk.openToRead(name.file()), name.file());
    }
}
