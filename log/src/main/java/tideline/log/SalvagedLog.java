package tideline.log;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.base.disk.ReadRefusedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.record.block.Block;

/**
 * A log that was set aside, because it or its store was damaged. Its sound blocks spare a peer the sending, and may be
 * the only copy of writes that were settled on disks which have since been lost. It hands them out in order, each once all
 * that was logged before it is held. For one thread at a time.
 *
 * <p>Each segment's head names all the writes before it, and {@link OpenSpans} does the same for the end of the last.
 * So what a gap held is known, and a segment is deleted only once all of that is back, never for being unreadable.
 *
 * <p>Only {@link #nextWithSparse} hands out a sparse block, whose scope may no longer be the replica's. Depots have those
 * writes, so they never count as unplaced, and the blocks that follow wait for them.
 */
public final class SalvagedLog {
    public static final String LINEAGE = LineageFile.NAME;

    private static final String PRINTED = "printed";
    private static final String GIVEN_UP = "given-up";
    private static final String ABANDONED = "abandoned";

    /** What an operator has yet to do with the lines that were printed. Each is an empty file. */
    public enum Chore {
        IMPORT("to-import"),
        REVIEW("to-review");

        private final String file;

        Chore(String file) {
            this.file = file;
        }
    }

    /** Stands for the writes in a gap of which nothing says what it held. No replica ever holds it. */
    private static final ClockMap UNKNOWN = ClockMap.of(List.of(new Tag(0, ByteReader.MAX_TICK)));

    /**
     * @param checkpoint null if its head is unreadable
     * @param end has all of the segment's writes; null if nothing says what its gaps held
     */
    private record Piece(
            @Nullable ClockMap checkpoint,
            ReadableBlocks remains,
            @Nullable ClockMap end) {
        /** A damaged head is a gap too, since it alone said what came before the segment. */
        NavigableSet<Integer> gaps() {
            NavigableSet<Integer> gaps = new TreeSet<>(remains.gapsAt());
            if (checkpoint == null) {
                gaps.add(0);
            }
            return gaps;
        }

        int beforeGap() {
            return gaps().stream().findFirst().orElse(remains.blocks().size());
        }
    }

    /**
     * @param isWhole whether these are all the writes that the log had
     * @param mayHideMore whether the disk has refused the place where later commits would be
     */
    private record Known(ClockMap writes, boolean isWhole, boolean mayHideMore) {}

    /** The blocks that can be read of one segment. */
    public record Remains(long segment, List<Block> blocks) {}

    private final Disk disk;
    private final boolean hasStore;
    private final List<SegmentName> segments;
    private OpenSpans.Account spans;
    private Known known;
    private boolean wasRefused;
    private boolean isSpent;

    /** How many of the segments have nothing more to give, and then what is left of the next. */
    private int placed;

    private @Nullable Piece next;

    /** As {@link #placed}, for {@link #nextWithSparse}. */
    private int placedWithSparse;

    public SalvagedLog(Disk disk) {
        this(disk, false);
    }

    /** @param hasStore whether a store lies beside it, which may have the writes that it only names */
    public SalvagedLog(Disk disk, boolean hasStore) {
        this.hasStore = hasStore;
        this.disk = disk;
        this.segments = new ArrayList<>(SegmentName.among(disk.list()));
        this.isSpent = !Log.exists(disk);
        this.spans = OpenSpans.read(disk);
        this.known = readKnown();
    }

    /** Makes a log to set aside in place of one that has gone. It has no blocks, and only names these writes. */
    public static void standIn(Disk disk, ClockMap writes) {
        var head = new SegmentHead(0, writes, ClockMap.EMPTY, ClockMap.EMPTY, ArrivalTimes.at(0));
        disk.replace(
                SegmentName.raw(1).file(), CommitFile.headed(1, head.toBytes()).toBytes());
    }

    /** Likewise, where nothing says which writes there were. Nothing can prove that they are all back. */
    public static void standInForUnknown(Disk disk) {
        disk.replace(SegmentName.raw(1).file(), new byte[0]);
    }

    /** Its folder, for the files that others keep beside a log. */
    public Disk disk() {
        return disk;
    }

    /** Whether {@link #known} has all the writes that it had. */
    public boolean isAccountedFor() {
        return known.isWhole();
    }

    /** Every write that it is known to have had, readable or not. Some of these tags may imply others. */
    public ClockMap known() {
        return known.writes();
    }

    /** Whether all that it had is proven to be among these. */
    public boolean isHeld(CausalContext held) {
        return known.isWhole() && held.covers(known.writes());
    }

    /** Whether its files have been deleted. */
    public boolean isSpent() {
        return isSpent;
    }

    /**
     * The next blocks, a segment's at most, that may follow on from {@code held}. Some of their writes may be held
     * already. There are none if it has no more, or must wait for writes that only a peer can give.
     *
     * @param held what is durable in the new log, which only grows
     */
    public List<Block> next(CausalContext held) {
        return firstUnplaced(held) instanceof Piece piece ? following(piece, held, false) : List.of();
    }

    /** As {@link #next}, for a caller who knows that the sparse blocks have every write of its scope. */
    public List<Block> nextWithSparse(CausalContext held) {
        for (; placedWithSparse < segments.size(); placedWithSparse++) {
            ClockMap end = endOf(placedWithSparse);
            if (end == null || !held.covers(end)) {
                var piece = new Piece(checkpointAt(placedWithSparse), remainsAt(placedWithSparse), end);
                if (!piece.remains().blocks().stream().allMatch(block -> held.covers(block.ranges()))) {
                    return following(piece, held, true);
                }
            }
        }
        return List.of();
    }

    /**
     * Gives each readable block that has a write which is not held, with what must be held before it. After a gap, that
     * includes whatever the gap may have had.
     */
    public void forEachUnplaced(Lineage lineage, CausalContext held, BiConsumer<ClockMap, Block> action) {
        firstUnplaced(held);
        ClockMap before = ClockMap.EMPTY;
        for (int index = placed; index < segments.size(); index++) {
            Piece piece = new Piece(checkpointAt(index), remainsAt(index), endOf(index));
            List<Block> blocks = piece.remains().blocks();
            before = piece.checkpoint() == null ? before : piece.checkpoint();
            NavigableSet<Integer> gaps = piece.gaps();
            boolean hasSpans = segments.get(index).number() == spans.segment();
            for (int i = 0; i < blocks.size(); i++) {
                if (gaps.contains(i)) {
                    ClockMap end = hasSpans ? spans.through(blocks.get(i)).orElse(piece.end()) : piece.end();
                    before = before.union(end == null ? UNKNOWN : GapContents.upTo(i, blocks, lineage, held, end));
                }
                if (isToPlace(blocks.get(i), held)) {
                    action.accept(before, blocks.get(i));
                }
                before = before.advance(blocks.get(i).ranges());
            }
        }
    }

    private static List<Block> following(Piece piece, CausalContext held, boolean takesSparse) {
        if (piece.checkpoint() != null && !held.covers(piece.checkpoint())) {
            return List.of();
        }
        List<Block> blocks = piece.remains().blocks();
        int beforeGap = piece.beforeGap();
        boolean passesGap = beforeGap < blocks.size() && areGapsFilled(piece, held);
        CausalContext grown = held.copy();
        List<Block> offered = new ArrayList<>();
        for (Block block : passesGap ? blocks : blocks.subList(0, beforeGap)) {
            if (!grown.admits(block.ranges()) || (block.isSparse() && !takesSparse && !grown.covers(block.ranges()))) {
                break;
            }
            if (!grown.covers(block.ranges())) {
                offered.add(block);
                grown.add(block.ranges());
            }
        }
        return offered;
    }

    /** Whether it has intact writes that are not held, or the store beside it may have. */
    public boolean hasUnplaced(CausalContext held) {
        return firstUnplaced(held) != null || (hasStore && !isHeld(held));
    }

    /** Likewise, leaving out the writes that are parked in the outbox. */
    public boolean hasUnplaced(CausalContext held, TickSet parked) {
        if (hasStore && !isHeld(held)) {
            return true;
        }
        firstUnplaced(held);
        return blocksFrom(placed).anyMatch(block -> {
            var ticks = new TickSet();
            ticks.add(block.ranges());
            return !block.isSparse() && !ticks.minus(held).minus(parked).isEmpty();
        });
    }

    /** Every readable block with a write that any map lacks, whether or not it could follow on. It leaves {@link #next} as it is. */
    public Stream<Block> unplaced(CausalContext held) {
        int first = 0;
        while (first < segments.size() && endOf(first) instanceof ClockMap end && held.covers(end)) {
            first++;
        }
        return blocksFrom(first).filter(block -> isToPlace(block, held));
    }

    /**
     * What can be read of the newest segments, and of any before them that have a write which is wanted.
     *
     * @param isWanted is given the writes before a segment
     */
    public Stream<Remains> lastSegments(int least, Predicate<ClockMap> isWanted) {
        int from = Math.max(0, segments.size() - least);
        while (from > 0 && (!(checkpointAt(from) instanceof ClockMap before) || isWanted.test(before))) {
            from--;
        }
        return List.copyOf(segments.subList(from, segments.size())).stream()
                .map(name -> new Remains(
                        name.number(), remainsAt(segments.indexOf(name)).blocks()));
    }

    /** The writes before one of its segments. Empty if that cannot be read. */
    public ClockMap checkpointOf(long segment) {
        int index = segments.stream().map(SegmentName::number).toList().indexOf(segment);
        return index >= 0 && checkpointAt(index) instanceof ClockMap before ? before : ClockMap.EMPTY;
    }

    /** Deletes what is held again. Until the store has flushed it, the new log or the outbox has the second copy. */
    public void deleteIfHeld(CausalContext held) {
        deleteWhile(held::covers);
        if (!isSpent && known.isWhole() && !known.mayHideMore() && held.covers(known.writes())) {
            // In this order, or a crash could leave a segment without what says that its gaps are filled.
            disk.syncFolder();
            while (!segments.isEmpty()) {
                deleteFirst();
                disk.syncFolder();
            }
            disk.delete(OpenSpans.NAME);
            isSpent = true;
        }
    }

    /** Makes room by deleting the segments that a peer can replace. The next one's head still names their writes. */
    public void giveWay(CausalContext heldByPeer) {
        deleteWhile(heldByPeer::covers);
    }

    /** Whether the disk has refused some of what was read, so that another reading may find more. */
    public boolean wasRefused() {
        return wasRefused;
    }

    /** The least that a peer must hold for {@link #giveWay} to delete anything. */
    public Optional<ClockMap> nextToGiveWay() {
        return IntStream.range(1, segments.size())
                .mapToObj(this::checkpointAt)
                .flatMap(Stream::ofNullable)
                .findFirst();
    }

    /** Forgets what it made of any sector that the disk refused. */
    public void readRefusedAgain() {
        next = null;
        if (wasRefused && !isSpent) {
            wasRefused = false;
            placed = 0;
            spans = OpenSpans.read(disk);
            Known again = readKnown();
            List<Tag> both = new ArrayList<>(known.writes().heads());
            both.addAll(again.writes().heads());
            known = new Known(ClockMap.of(both), known.isWhole() || again.isWhole(), again.mayHideMore());
        }
    }

    /**
     * The writes that this log names but cannot give back: those that were cut from it, came by snapshot, or were in a
     * gap. Only the store had them. Reads every segment.
     */
    public ClockMap onlyInStore(Lineage lineage) {
        var missing = new MissingWrites(new CausalContext(lineage, ClockMap.EMPTY));
        blocksFrom(0).forEach(block -> missing.pass(block.ranges()));
        return missing.upTo(known.writes());
    }

    /** Gives the log that replaces this one as much of the lineage as can be read. It must not have begun. */
    public void passLineageTo(Disk successor) {
        Lineage lineage = new Lineage();
        LineageCopy.load(disk, lineage);
        addLastOpenings(lineage);
        LineageFile.create(successor, lineage).close();
    }

    /** Whether the file {@link #LINEAGE} has all that {@link #passLineageTo} would give, and can be read as it is. */
    public boolean hasWholeLineage() {
        Lineage lineage = new Lineage();
        try (Disk.File file = disk.openToRead(LINEAGE)) {
            if (file == null) {
                return false;
            }
            LineageFile.load(file, lineage);
        } catch (MalformedException | ReadRefusedException _) {
            return false;
        }
        int saved = lineage.size();
        addLastOpenings(lineage);
        return lineage.size() == saved;
    }

    private void addLastOpenings(Lineage lineage) {
        try {
            blocksFrom(Math.max(0, segments.size() - 1))
                    .forEach(block -> block.ranges().openings().forEach(lineage::add));
        } catch (MalformedException _) {
            // A parent has been lost. The store and peers know the rest.
        }
    }

    /** Notes that an operator has been given all its {@link #unplaced} writes. */
    public void markPrinted() {
        disk.replace(PRINTED, ChecksummedFile.toBytes(new ByteWriter().bool(true)));
        if (isAbandoned()) {
            abandon();
        }
    }

    /**
     * Notes that an operator has accepted the loss, so that nothing more is taken from it. Writes that have been printed
     * are then also <em>given up</em>, and not printed again unless that file is deleted.
     */
    public void abandon() {
        disk.replace(ABANDONED, new byte[0]);
        if (wasPrinted()) {
            disk.replace(GIVEN_UP, new byte[0]);
        }
    }

    public void mark(Chore chore, boolean isDue) {
        if (isDue) {
            disk.replace(chore.file, new byte[0]);
        } else if (disk.list().contains(chore.file)) {
            disk.delete(chore.file);
            disk.syncFolder();
        }
    }

    /** Until the log is abandoned, its writes may still come back by themselves. */
    public boolean awaits(Chore chore) {
        return isAbandoned() && disk.list().contains(chore.file);
    }

    public boolean isAbandoned() {
        return wasGivenUp() || disk.list().contains(ABANDONED);
    }

    public boolean wasGivenUp() {
        return wasGivenUp(disk);
    }

    public static boolean wasGivenUp(Disk disk) {
        return disk.list().contains(GIVEN_UP);
    }

    public boolean wasPrinted() {
        return ChecksummedFile.parse(disk.readIfAble(PRINTED), ByteReader::bool).orElse(false);
    }

    /**
     * Whether nothing would be missing once the whole segment is placed. Catching up with a peer does not prove that,
     * since it may be cut off from whoever has the gap's writes. A write would then be seen without one that its
     * author had read, and a delete that overtook its value could be reclaimed before that value came.
     */
    private static boolean areGapsFilled(Piece piece, CausalContext held) {
        CausalContext placed = held.copy();
        for (Block block : piece.remains().blocks()) {
            if (!placed.admits(block.ranges())) {
                return false;
            }
            placed.add(block.ranges());
        }
        return piece.end() != null && placed.covers(piece.end());
    }

    private static boolean areHeld(Piece piece, CausalContext held) {
        return piece.remains().blocks().stream().noneMatch(block -> isToPlace(block, held));
    }

    private static boolean isToPlace(Block block, CausalContext held) {
        return !block.isSparse() && !held.covers(block.ranges());
    }

    private @Nullable Piece firstUnplaced(CausalContext held) {
        for (; placed < segments.size(); placed++, next = null) {
            ClockMap end = next == null ? endOf(placed) : next.end();
            // The next head answers for a whole segment, which spares reading hours of log.
            if (end == null || !held.covers(end)) {
                next = next == null ? new Piece(checkpointAt(placed), remainsAt(placed), end) : next;
                if (!areHeld(next, held)) {
                    return next;
                }
            }
        }
        return null;
    }

    /** The last head that can be read, the blocks after it, and the spans. */
    private Known readKnown() {
        List<Tag> tags = new ArrayList<>(spans.writes().heads());
        wasRefused |= spans.wasRefused();
        boolean isWhole = segments.isEmpty()
                || !segments.getLast().packed()
                || spans.segment() > segments.getLast().number();
        boolean mayHideMore = false;
        ClockMap checkpoint = null;
        for (int i = segments.size() - 1; i >= 0 && checkpoint == null; i--) {
            ReadableBlocks remains = remainsAt(i);
            long accountedBytes = spans.bytesOf(segments.get(i).number());
            remains.blocks().forEach(block -> tags.addAll(block.ranges().lastTags()));
            mayHideMore |= remains.wasRefused() && !remains.hasSyncMarker() && accountedBytes < Long.MAX_VALUE;
            isWhole &= remains.gapsEnd() <= accountedBytes && !(mayHideMore && accountedBytes == 0);
            checkpoint = checkpointAt(i);
        }
        tags.addAll(checkpoint == null ? List.of() : checkpoint.heads());
        return new Known(
                ClockMap.of(tags), isWhole && (isSpent || !segments.isEmpty() || spans.segment() > 0), mayHideMore);
    }

    private @Nullable ClockMap endOf(int index) {
        for (int later = index + 1; later < segments.size(); later++) {
            if (checkpointAt(later) instanceof ClockMap checkpoint) {
                return checkpoint;
            }
        }
        return known.isWhole() ? known.writes() : null;
    }

    /** Never the last segment with a head, which names the writes of those before it. */
    private void deleteWhile(Predicate<ClockMap> isReplaceable) {
        for (int count = 1; count < segments.size(); count++) {
            if (checkpointAt(count) instanceof ClockMap before) {
                if (!isReplaceable.test(before)) {
                    return;
                }
                for (; count > 0; count--) {
                    deleteFirst();
                }
            }
        }
    }

    private void deleteFirst() {
        long number = segments.removeFirst().number();
        disk.delete(SegmentName.raw(number).file());
        disk.delete(SegmentName.repacked(number).file());
        next = placed == 0 ? null : next;
        placed = Math.max(0, placed - 1);
        placedWithSparse = 0;
    }

    private Stream<Block> blocksFrom(int index) {
        return IntStream.range(index, segments.size())
                .mapToObj(this::remainsAt)
                .flatMap(each -> each.blocks().stream());
    }

    private ReadableBlocks remainsAt(int index) {
        SegmentName name = segments.get(index);
        long committedBytes = index < segments.size() - 1 ? Long.MAX_VALUE : spans.bytesOf(name.number());
        ReadableBlocks remains = ReadableBlocks.of(disk, name, committedBytes);
        wasRefused |= remains.wasRefused();
        return remains;
    }

    private @Nullable ClockMap checkpointAt(int index) {
        return ReadableBlocks.headOf(disk, segments.get(index)) instanceof SegmentHead head ? head.checkpoint() : null;
    }
}
