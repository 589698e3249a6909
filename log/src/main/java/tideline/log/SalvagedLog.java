package tideline.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.ReadRefusedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.block.Block;

/**
 * A log that was set aside, because it or its store was damaged, as a source of the writes that no peer may have. It
 * hands them out in order, each once all that was logged before it is held. For one thread at a time.
 *
 * <p>Each segment's head names all the writes before it, and {@link OpenSpans} does the same for the end of the last.
 * So what a gap held is known, and a segment is deleted only once another disk has all of that, never for being
 * unreadable.
 */
public final class SalvagedLog {
    private static final String PRINTED = "printed";
    private static final String GIVEN_UP = "given-up";
    private static final String SENT = "sent";

    /**
     * @param checkpoint null if its head is unreadable
     * @param end has all of the segment's writes; null if nothing says what its gaps held
     */
    private record Piece(
            @Nullable ClockMap checkpoint,
            ReadableBlocks remains,
            @Nullable ClockMap end) {}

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
        var head = new SegmentHead(0, writes, ClockMap.EMPTY, ArrivalTimes.at(0));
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

    /** Whether a start would take it as it is, so that nothing can have been lost from its end. */
    public boolean isSound(Lineage lineage) {
        try {
            LogInspection.extentOf(disk, lineage);
            return true;
        } catch (LogDamagedException | ReadRefusedException _) {
            return false;
        }
    }

    /** Every write that it is known to have had, readable or not. Some of these tags may imply others. */
    public ClockMap known() {
        return known.writes();
    }

    /** The writes that only its spans name, which an older release does not read. */
    public ClockMap lostEnd() {
        Map<Long, Long> named = new HashMap<>();
        Consumer<Tag> name = tag -> named.merge(tag.clock(), tag.tick(), Math::max);
        if (!segments.isEmpty()) {
            int last = segments.size() - 1;
            remainsAt(last).blocks().forEach(block -> block.ranges().lastTags().forEach(name));
            if (checkpointAt(last) instanceof ClockMap checkpoint) {
                checkpoint.heads().forEach(name);
            }
        }
        return ClockMap.of(spans.writes().heads().stream()
                .filter(tag -> named.getOrDefault(tag.clock(), 0L) < tag.tick())
                .toList());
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
        return next(held, _ -> false);
    }

    /** @param provesGapsFilled is asked where nothing says what the gaps held, and is given the blocks after the last */
    public List<Block> next(CausalContext held, Predicate<List<Block>> provesGapsFilled) {
        return firstUnplaced(held) instanceof Piece piece ? following(piece, held, provesGapsFilled) : List.of();
    }

    /** Likewise for a peer, which may hold less than the last that asked. */
    public List<Block> nextFor(CausalContext held) {
        if (segments.isEmpty() || (checkpointAt(0) instanceof ClockMap first && !held.covers(first))) {
            return List.of();
        }
        int from = segments.size() - 1;
        while (from > 0 && !(checkpointAt(from) instanceof ClockMap before && held.covers(before))) {
            from--;
        }
        return IntStream.range(from, segments.size())
                .mapToObj(index -> new Piece(checkpointAt(index), remainsAt(index), endOf(index)))
                .filter(piece -> !areHeld(piece, held))
                .findFirst()
                .map(piece -> following(piece, held, _ -> false))
                .orElse(List.of());
    }

    private static List<Block> following(Piece piece, CausalContext held, Predicate<List<Block>> provesGapsFilled) {
        if (piece.checkpoint() != null && !held.covers(piece.checkpoint())) {
            return List.of();
        }
        List<Block> blocks = piece.remains().blocks();
        // A damaged head is a gap too, since it alone said what came before the segment.
        int beforeGap = piece.checkpoint() == null ? 0 : piece.remains().unbroken();
        boolean passesGap = beforeGap < blocks.size() && areGapsFilled(piece, held, provesGapsFilled);
        CausalContext grown = held.copy();
        List<Block> offered = new ArrayList<>();
        for (Block block : passesGap ? blocks : blocks.subList(0, beforeGap)) {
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

    /** Whether it has intact writes that are not held, or the store beside it may have. */
    public boolean hasUnplaced(CausalContext held) {
        return firstUnplaced(held) != null || (hasStore && !isHeld(held));
    }

    /** If the next of those follow a gap that nothing accounts for, about when that was logged. */
    public OptionalLong unnamedGapMillis(CausalContext held) {
        return firstUnplaced(held) instanceof Piece piece && piece.end() == null
                ? OptionalLong.of(piece.remains().gapMillis())
                : OptionalLong.empty();
    }

    /** Every readable block with a write that is not held, whether or not it could follow on. */
    public Stream<Block> unplaced(CausalContext held) {
        firstUnplaced(held);
        return blocksFrom(placed).filter(block -> !held.covers(block.ranges()));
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

    /**
     * Deletes its first segment, for a caller that is moving the blocks to the new log and has found the disk full.
     * Returns whether it did.
     *
     * @param reached the segment whose blocks the caller has in hand. It has moved those before.
     */
    public boolean makeRoomForMove(long reached, CausalContext stored) {
        // The last may go only if the spans go on naming its writes.
        boolean mayGo = !segments.isEmpty()
                && segments.getFirst().number() <= reached
                && (segments.size() > 1 || spans.bytesOf(reached) > 0)
                && endOf(0) instanceof ClockMap end
                && stored.covers(end)
                && !remainsAt(0).wasRefused();
        if (mayGo) {
            deleteFirst();
        }
        return mayGo;
    }

    /** Deletes what is held here, and on another disk too. Until then it is a second copy, should the store fail. */
    public void deleteIfSafe(CausalContext held, Predicate<ClockMap> isOnAnotherDisk) {
        Predicate<ClockMap> isSafe = writes -> held.covers(writes) && isOnAnotherDisk.test(writes);
        deleteWhile(isSafe);
        if (!isSpent && known.isWhole() && !known.mayHideMore() && isSafe.test(known.writes())) {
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

    /**
     * Makes room by deleting the segments that a peer can replace. The next one's head still names their writes.
     *
     * @param areKept says of some writes whether they must stay, whatever the peer says
     */
    public void giveWay(CausalContext heldByPeer, Predicate<ClockMap> areKept) {
        deleteWhile(writes -> heldByPeer.covers(writes) && !areKept.test(writes));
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
        try {
            blocksFrom(Math.max(0, segments.size() - 1))
                    .forEach(block -> block.ranges().openings().forEach(lineage::add));
        } catch (MalformedException _) {
            // A parent has been lost. The store and peers know the rest.
        }
        LineageFile.create(successor, lineage).close();
    }

    /** Notes that an operator has been given all its {@link #unplaced} writes. */
    public void markPrinted() {
        disk.replace(PRINTED, ChecksummedFile.toBytes(new ByteWriter().bool(true)));
    }

    /** Notes that they have also been given up, and so may have been imported. Deleting the file undoes that. */
    public void markGivenUp() {
        disk.replace(GIVEN_UP, new byte[0]);
    }

    /** Notes all the writes that may have gone from salvage to a peer. A full disk gets an empty file, which stands for any. */
    public void markSent(ClockMap writes) {
        var out = new ByteWriter();
        writes.writeTo(out);
        try {
            disk.replace(SENT, ChecksummedFile.toBytes(out));
        } catch (DiskFullException _) {
            disk.replace(SENT, new byte[0]);
        }
    }

    public ClockMap sent() {
        return disk.list().contains(SENT)
                ? ChecksummedFile.parse(disk.readIfAble(SENT), ClockMap::readFrom)
                        .orElse(known())
                : ClockMap.EMPTY;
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
    private static boolean areGapsFilled(Piece piece, CausalContext held, Predicate<List<Block>> isProven) {
        CausalContext placed = held.copy();
        for (Block block : piece.remains().blocks()) {
            if (!placed.admits(block.ranges())) {
                return false;
            }
            placed.add(block.ranges());
        }
        return piece.end() == null ? isProven.test(piece.remains().afterGaps()) : placed.covers(piece.end());
    }

    private static boolean areHeld(Piece piece, CausalContext held) {
        return piece.remains().blocks().stream().allMatch(block -> held.covers(block.ranges()));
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
            mayHideMore |= remains.wasRefused() && !remains.hasReceipt() && accountedBytes < Long.MAX_VALUE;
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
