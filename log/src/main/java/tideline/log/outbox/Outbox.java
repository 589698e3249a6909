package tideline.log.outbox;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.TickRanges;
import tideline.clock.TickSet;
import tideline.log.UnknownFormatException;
import tideline.record.block.Block;
import tideline.record.block.Blocks;

/**
 * Keeps two copies of what no peer could give back: the writes that are not yet safe elsewhere, as {@link Parcel}s; the
 * <em>shown map</em>, which covers all that this replica has shown to readers or announced to peers; and its {@link
 * Root}. The log and the store can be rebuilt from these and a peer.
 *
 * <p>It has no threads and no clock. One thread at a time may call the methods that change parcels or the shown map, and
 * any thread the rest. A change is durable on return, in both copies unless the disk filled between them. A {@link DiskFullException} means that it must be
 * tried again. After any other failure of the disk, the outbox takes no more parcels until it is reopened.
 */
public final class Outbox implements AutoCloseable {
    private static final int MOST_SEGMENT_BYTES = 1 << 20;

    /** Room in the root for three more maps, which a replica may have to remember when its disk is full. */
    private static final int SPARE_ROOT_BYTES_A_HEAD = 3 * 12;

    /** @param position rises from parcel to parcel, and never changes */
    public record Entry(long position, Parcel parcel) {}

    /** @param next where to read on */
    public record Read(List<Entry> entries, long next) {}

    /** A change for which room has been reserved. No other change may come between. */
    public interface Prepared {
        /** @throws DiskFullException with nothing saved, only on a file system that needs room to overwrite */
        void save();
    }

    private final Disk disk;
    private final Lineage lineage;
    private final Root root;
    private final Journal journal;
    private final Segments segments;
    private final List<Consumer<Entry>> listeners = new CopyOnWriteArrayList<>();
    private final List<String> losses = new ArrayList<>();
    private final List<String> damagedAtStart;
    private final boolean isNew;

    private Outbox(Disk disk, Lineage lineage, int segmentBytes) {
        this.disk = disk;
        this.lineage = lineage;
        root = new Root(disk, () -> SPARE_ROOT_BYTES_A_HEAD * shown().size());
        MirroredFile.renameToAsciiDigits(disk);
        var scan = new JournalScan(disk, Catalog.in(root));
        segments = scan.segments;
        journal = new Journal(disk, root, scan, Math.min(segmentBytes, MOST_SEGMENT_BYTES));
        if (root.wasLost() || (!root.exists() && segments.end() > 0)) {
            losses.add(Root.NAME);
        }
        scan.incomplete.forEach(number -> losses.add(MirroredFile.nameOf(number)));
        damagedAtStart = scan.damaged;
        isNew = !root.exists() && losses.isEmpty();
    }

    /**
     * Reads both copies through, and writes to no file, so it opens on a full disk. An empty folder is an empty outbox.
     *
     * @param segmentBytes at most how much is deleted at a time. A small log wants a small outbox.
     * @throws UnknownFormatException if a later release wrote it
     * @throws OutboxUnreadableException if the disk refuses what neither copy gives
     */
    public static Outbox open(Disk disk, Lineage lineage, int segmentBytes) {
        return new Outbox(disk, lineage, segmentBytes);
    }

    /** Whether it had never saved anything when it was opened. */
    public boolean isNew() {
        return isNew;
    }

    /** The files that lacked something in both copies at the start. The replica may then have forgotten anything. */
    public List<String> losses() {
        return List.copyOf(losses);
    }

    /** The single copies that were damaged at the start, by more than an unfinished commit. */
    public List<String> damaged() {
        return Stream.concat(root.unreadableCopies().stream(), damagedAtStart.stream())
                .toList();
    }

    /** For small files that must outlast a damaged log. The outbox ignores them. */
    public Disk folder() {
        return disk;
    }

    public Root root() {
        return root;
    }

    /** It may name clocks that the lineage has lost. Does no IO. */
    public ClockMap shown() {
        return journal.shown();
    }

    /** Of the writes in the shown map. Does no IO. */
    public long highestStamp() {
        return journal.highestStamp();
    }

    /** Beyond every parcel's position. Does no IO. */
    public long end() {
        return segments.end();
    }

    /** Whether the parcel at a position has been neither released nor discarded. Does no IO. */
    public boolean holds(long position) {
        return segments.holds(position);
    }

    /** The last write of each clock that has a parcel here. Does no IO. */
    public ClockMap lastTags() {
        return segments.lastTags().values().stream().reduce(ClockMap.EMPTY, ClockMap::union);
    }

    /** No parcel before this position has any of these writes. Does no IO. */
    public long firstPositionOf(TickSet writes) {
        return segments.lastTags().entrySet().stream()
                .filter(segment -> !writes.within(CausalContext.ofTicks(segment.getValue()))
                        .isEmpty())
                .findFirst()
                .map(segment -> Position.of(segment.getKey(), 0))
                .orElseGet(this::end);
    }

    /** Roughly what the parcels take in each copy. Does no IO. */
    public long sizeBytes() {
        return segments.sizeBytes();
    }

    /** Saves parcels, and shows nothing. */
    public void keep(List<Parcel> parcels) {
        prepare(parcels, ClockMap.EMPTY, 0).save();
    }

    /** Joins these writes into the shown map. */
    public void show(ClockMap held, long highestStamp) {
        prepare(List.of(), held, highestStamp).save();
    }

    /**
     * As {@link #keep} and {@link #show} at one instant. Whatever is staged in the root is saved first.
     *
     * @throws DiskFullException with nothing saved
     */
    public Prepared prepare(List<Parcel> parcels, ClockMap held, long highestStamp) {
        root.save();
        ClockMap before = shown();
        // Nearly always the log's map just moves on, and that needs no look at the lineage.
        ClockMap after =
                held.isEmpty() ? before : before.notPlainlyIn(held).isEmpty() ? held : before.join(held, lineage);
        return journal.prepare(
                parcels,
                after,
                Math.max(highestStamp, highestStamp()),
                entry -> listeners.forEach(listener -> listener.accept(entry)));
    }

    /** For an operator who accepts the loss of the rest. Nothing else lowers the shown map. */
    public void lowerShown(ClockMap held) {
        journal.prepare(List.of(), held, highestStamp(), _ -> {}).save();
    }

    /** Gives the listener every parcel that is here, and from then on each new one as soon as it is saved. */
    public void listen(Consumer<Entry> listener) {
        forEach(listener);
        listeners.add(listener);
    }

    /** In order of position. */
    public void forEach(Consumer<Entry> action) {
        for (long position = 0; position < end(); ) {
            Read read = read(position, MOST_SEGMENT_BYTES);
            read.entries().forEach(action);
            position = read.next();
        }
    }

    /**
     * The parcels from a position on, in the order in which they were saved. It stops after about {@code maxBytes}, and
     * always gets further unless it is at the end. It steps over a parcel that has become unreadable in both copies.
     */
    public Read read(long position, int maxBytes) {
        return read(position, end(), maxBytes, _ -> {});
    }

    /**
     * As {@link #read}, for a reader that must miss no parcel before a position.
     *
     * @throws OutboxUnreadableException if neither copy gives a parcel that is still here
     */
    public Read readEvery(long position, long end, int maxBytes) {
        return read(position, end, maxBytes, unreadable -> {
            if (holds(unreadable)) {
                throw new OutboxUnreadableException(MirroredFile.nameOf(Position.segment(unreadable)));
            }
        });
    }

    private Read read(long position, long end, int maxBytes, LongConsumer onUnreadable) {
        List<Entry> entries = new ArrayList<>();
        long at = segments.nextParcel(position);
        try (var reader = new ParcelReader(disk, journal::suspect)) {
            for (long bytes = 0;
                    at < end && (entries.isEmpty() || bytes < maxBytes);
                    at = segments.nextParcel(at + 1)) {
                if (reader.read(at) instanceof Parcel parcel) {
                    // A fleet's map takes far more memory than a few writes do, so equal ones are shared.
                    boolean shares = !entries.isEmpty()
                            && entries.getLast().parcel.needs().equals(parcel.needs());
                    entries.add(new Entry(
                            at,
                            shares ? parcel.withNeeds(entries.getLast().parcel.needs()) : parcel));
                    bytes += Blocks.sizeBytes(parcel.blocks())
                            + (shares ? 0 : 2L * Long.BYTES * parcel.needs().size());
                } else {
                    onUnreadable.accept(at);
                }
            }
        }
        return new Read(entries, at);
    }

    /**
     * A map, with all the writes here that follow on from it without a hole in any clock, whatever their needs. The lineage
     * learns the clocks that they open. It reads every parcel, so it is for rare events.
     */
    public ClockMap reachableFrom(ClockMap start) {
        var reached = new CausalContext(lineage, start);
        ClockMap[] map = {start};
        // The order is nearly always a causal one, but a parcel may have come before its clock's earlier ones.
        ClockMap before;
        do {
            before = map[0];
            forEach(entry -> entry.parcel.blocks().stream()
                    .flatMap(Outbox::rangesByClock)
                    .forEach(ranges -> {
                        if (!reached.covers(ranges) && reached.admits(ranges)) {
                            lineage.fitted(ranges.openings()).forEach(lineage::add);
                            reached.add(ranges);
                            map[0] = map[0].advance(ranges);
                        }
                    }));
        } while (!map[0].equals(before));
        return map[0];
    }

    /** A hole in one clock of a block says nothing against the others. */
    private static Stream<TickRanges> rangesByClock(Block block) {
        TickRanges all = block.ranges();
        return IntStream.range(0, all.size())
                .mapToObj(i -> new TickRanges(
                        new long[] {all.clock(i)},
                        new long[] {all.firstTick(i)},
                        new long[] {all.lastTick(i)},
                        all.openings().stream()
                                .filter(clock -> clock.id() == all.clock(i))
                                .toList()));
    }

    /** For the replica whose outbox this is. Damage may have taken the definition of a clock that it has shown. */
    public boolean mayBeWrittenBy(String replica, long clock) {
        return lineage.writerOf(clock) instanceof String writer ? writer.equals(replica) : shown().headTick(clock) > 0;
    }

    /** Drops the parcels of each segment in which a map covers them all, be it the open one. Others stay a while. */
    public void release(ClockMap safe) {
        var covered = new CausalContext(lineage, safe);
        segments.lastTags().forEach((number, lastTags) -> {
            if (covered.covers(lastTags)) {
                segments.release(number);
                journal.noteRemoval();
            }
        });
        journal.saveCatalog();
    }

    /** Drops exactly these parcels. It reads them all, so it is for rare events. */
    public void discard(Predicate<Entry> isDiscarded) {
        Set<Long> positions = new HashSet<>();
        Map<Long, ClockMap> others = new HashMap<>();
        forEach(entry -> {
            if (isDiscarded.test(entry)) {
                positions.add(entry.position);
            } else {
                others.merge(Position.segment(entry.position), entry.parcel.lastTags(), ClockMap::union);
            }
        });
        positions.stream().map(Position::segment).distinct().forEach(number -> {
            segments.discard(number, positions::contains, others.getOrDefault(number, ClockMap.EMPTY));
            journal.noteRemoval();
        });
        journal.saveCatalog();
    }

    /** Drops every parcel that has a later tick of a clock. */
    public void discard(long clock, long afterTick) {
        discard(entry -> entry.parcel.lastTags().headTick(clock) > afterTick);
    }

    /**
     * Makes room by deleting the second copy of one segment, which is then among the {@link #unrepaired}. Returns whether it did.
     *
     * @param logged the writes that this replica has outside the outbox too. A segment with any other keeps both copies.
     */
    public boolean dropASecondCopy(ClockMap logged) {
        var covered = new CausalContext(lineage, logged);
        // The oldest are settled first, so they are left with one copy for the shortest time.
        for (var segment : segments.lastTags().entrySet()) {
            if (covered.covers(segment.getValue()) && journal.dropSecondCopy(segment.getKey())) {
                return true;
            }
        }
        return false;
    }

    /** Reads the root and the next segment in turn, so that rot in one copy is found while the other is sound. */
    public void checkNext() {
        root.check();
        journal.checkNext();
    }

    /** The files that are known to lack something that their other copy has. Does no IO. */
    public List<String> unrepaired() {
        List<String> files = new ArrayList<>(root.needsRepairing() ? List.of(Root.NAME) : List.of());
        journal.unrepaired().forEach(number -> files.add(MirroredFile.nameOf(number)));
        return files;
    }

    /**
     * Makes the last change durable if only one copy has it. After a kill or a failed fsync, that copy may be only in the kernel's
     * cache, so a replica calls this before it tells anybody what it keeps.
     *
     * @throws DiskFullException only on a file system that needs room to overwrite
     */
    public void secureLastChange() {
        journal.secureLastFrame();
    }

    /** Whether the disk has so far had no room {@linkplain #secureLastChange for that}. Does no IO. */
    public boolean mayLoseLastChange() {
        return journal.mayLoseLastFrame();
    }

    /** Repairs those from their other copies, and deletes what a crash left behind. */
    public void repair() {
        root.save();
        journal.repair();
    }

    @Override
    public void close() {
        journal.close();
    }
}
