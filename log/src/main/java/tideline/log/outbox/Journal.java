package tideline.log.outbox;

import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.Invariant;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.clock.ClockMap;

/**
 * The outbox's segments, to which parcels and the shown map are appended. For one thread at a time, but for the methods
 * that say otherwise.
 *
 * <p>A segment is in the {@link Catalog} from before its first parcel until just before its files are deleted. The last
 * one is never deleted, because it has the shown map.
 */
final class Journal implements AutoCloseable {
    /** The open segment grows in steps of this share of a whole one. */
    private static final int PADDING_ONE_IN = 8;

    private final Disk disk;
    private final Root root;
    private final int segmentBytes;

    private final Segments segments;
    private final List<Long> leftovers;

    private final NavigableSet<Long> unrepaired = new ConcurrentSkipListSet<>();
    private @Nullable MirroredFile open;
    private List<FrameBuilder.Base> bases = List.of();
    private long headEnd;
    private long lastChecked;
    private boolean isCatalogStale;
    private @Nullable RuntimeException poison;

    /** Durable, and it never goes back. */
    private volatile ClockMap shown;

    private volatile long highestStamp;

    private volatile boolean mayLoseLastFrame;

    Journal(Disk disk, Root root, JournalScan scan, int segmentBytes) {
        this.disk = disk;
        this.root = root;
        this.segmentBytes = segmentBytes;
        segments = scan.segments;
        leftovers = scan.leftovers;
        isCatalogStale = !Catalog.in(root).equals(segments.catalog());
        unrepaired.addAll(scan.unrepaired);
        mayLoseLastFrame = unrepaired.contains(Position.segment(segments.end()));
        shown = scan.shown;
        highestStamp = scan.highestStamp;
    }

    /** From any thread, as are the next four. */
    ClockMap shown() {
        return shown;
    }

    long highestStamp() {
        return highestStamp;
    }

    boolean mayLoseLastFrame() {
        return mayLoseLastFrame;
    }

    void suspect(long number) {
        unrepaired.add(number);
    }

    List<Long> unrepaired() {
        return List.copyOf(unrepaired);
    }

    Outbox.Prepared prepare(List<Parcel> parcels, ClockMap nextShown, long nextStamp, Consumer<Outbox.Entry> listener) {
        boolean showsMore = !nextShown.equals(shown) || nextStamp != highestStamp;
        if (parcels.isEmpty() && !showsMore) {
            return () -> {};
        }
        MirroredFile file = guarded(this::fileWithRoom);
        long at = segments.end();
        var builder = new FrameBuilder(at, bases);
        parcels.forEach(builder::add);
        if (showsMore) {
            builder.show(nextShown, shown, nextStamp);
        }
        byte[] payload = builder.payload();
        guarded(() -> {
            file.reserve(payload.length, this::paddingBytes);
            return file;
        });
        return () -> {
            Invariant.require(
                    at == segments.end(), "the outbox has moved from %x to %x during a change", at, segments.end());
            if (!guarded(() -> file.append(payload))) {
                // Resuming the segment repairs it, so nothing more is added until both copies are whole.
                suspect(Position.segment(at));
                close();
            }
            // At one instant, or a reader could pass the new end and miss a parcel before it.
            synchronized (segments) {
                builder.added()
                        .forEach(added ->
                                segments.add(added.position(), added.parcel().lastTags(), added.bytes()));
                segments.growTo(file.end());
            }
            bases = builder.bases();
            highestStamp = nextStamp;
            shown = nextShown;
            builder.added().forEach(added -> listener.accept(new Outbox.Entry(added.position(), added.parcel())));
        };
    }

    void noteRemoval() {
        isCatalogStale = true;
    }

    /** Brings the root up to date, and then deletes the segments that no parcel needs. */
    void saveCatalog() {
        if (isCatalogStale) {
            SortedMap<Long, Catalog.Entry> needed = segments.catalog();
            Catalog.save(needed, root);
            isCatalogStale = false;
            segments.numbers().stream()
                    .filter(number -> !needed.containsKey(number))
                    .forEach(leftovers::add);
            segments.forget(leftovers);
            deleteLeftovers();
        }
    }

    void checkNext() {
        List<Long> numbers = segments.numbers();
        if (!numbers.isEmpty()) {
            lastChecked = numbers.stream()
                    .filter(number -> number > lastChecked)
                    .findFirst()
                    .orElse(numbers.getFirst());
            if (!MirroredFile.readAll(disk, lastChecked).damaged().isEmpty()) {
                unrepaired.add(lastChecked);
            }
        }
    }

    /** Only a sealed segment will do, and only if its first copy has just been read whole. */
    boolean dropSecondCopy(long number) {
        if (number == Position.segment(segments.end()) || unrepaired.contains(number)) {
            return false;
        }
        MirroredFile.Contents contents = MirroredFile.readAll(disk, number);
        suspect(number);
        if (!contents.damaged().isEmpty() || !contents.refused().isEmpty()) {
            return false;
        }
        // The first copy may have been repaired by a rename that a power cut would undo.
        disk.syncFolder();
        disk.delete(Copy.B.of(MirroredFile.nameOf(number)));
        return true;
    }

    /** The segment stays among the unrepaired, so that any damage in it is still reported. */
    void secureLastFrame() {
        long last = Position.segment(segments.end());
        if (!unrepaired.contains(last)) {
            return;
        }
        try {
            repair(last);
            suspect(last);
        } catch (DiskFullException _) {
            // Room for an unfinished frame was reserved in both copies.
            MirroredFile.Contents contents = MirroredFile.readAll(disk, last).upTo(segments.endOf(last));
            if (!contents.frames().isEmpty() && contents.damagedBeforeTheEnd().isEmpty()) {
                MirroredFile.resume(disk, last, contents.frames().getLast()).close();
                mayLoseLastFrame = false;
            }
        }
    }

    void repair() {
        deleteLeftovers();
        unrepaired.retainAll(segments.numbers());
        unrepaired().forEach(this::repair);
    }

    @Override
    public void close() {
        if (open != null) {
            open.close();
            open = null;
        }
    }

    private int paddingBytes() {
        return disk.usableBytes() >= segmentBytes ? segmentBytes / PADDING_ONE_IN : 0;
    }

    private MirroredFile.Contents repair(long number) {
        boolean isLast = number == Position.segment(segments.end());
        if (isLast) {
            close();
        }
        MirroredFile.Contents contents = MirroredFile.readAll(disk, number).upTo(segments.endOf(number));
        // New files would lack for good what the disk may yet give.
        if (contents.refused().isEmpty() || contents.isWholeUpTo(segments.endOf(number))) {
            MirroredFile.repair(disk, number, contents);
        }
        unrepaired.remove(number);
        if (isLast) {
            mayLoseLastFrame = false;
        }
        return contents;
    }

    private MirroredFile fileWithRoom() {
        if (open == null && segments.end() > 0) {
            resume(Position.segment(segments.end()));
        }
        MirroredFile file = open == null ? startSegment() : open;
        if (file.end() - headEnd >= segmentBytes) {
            try {
                file = startSegment();
            } catch (DiskFullException _) {
                // The old segment's padding may still have room.
            }
        }
        saveCatalog();
        return file;
    }

    /** A power cut could tear one copy of the last sector, so both must be whole before anything is added. */
    private void resume(long number) {
        MirroredFile.Contents contents = repair(number);
        if (!contents.frames().isEmpty() && contents.isWholeUpTo(segments.endOf(number))) {
            MirroredFile.Frame first = contents.frames().getFirst();
            Item.forEachIn(first, (item, _) -> beginWith(((Item.Head) item).shown(), first.end()));
            open = MirroredFile.resume(disk, number, contents.frames().getLast());
        }
    }

    private MirroredFile startSegment() {
        deleteLeftovers();
        var head = new ByteWriter();
        new Item.Head(shown, highestStamp).appendTo(head);
        long number = Position.segment(segments.end()) + 1;
        MirroredFile file = MirroredFile.create(disk, number, head.toBytes());
        close();
        segments.begin(number, file.end(), Catalog.Entry.UNLISTED);
        open = file;
        beginWith(shown, file.end());
        isCatalogStale = true;
        return file;
    }

    private void beginWith(ClockMap headMap, long endOfHead) {
        bases = List.of(new FrameBuilder.Base(Item.HEAD_OFFSET, headMap));
        headEnd = endOfHead;
    }

    private void deleteLeftovers() {
        leftovers.forEach(number -> MirroredFile.delete(disk, number));
        leftovers.clear();
    }

    /** After a failed write or fsync nobody knows what the disk holds, and a later success would prove nothing. */
    private <T> T guarded(Supplier<T> change) {
        if (poison != null) {
            throw new IllegalStateException("the outbox has failed, and must be reopened", poison);
        }
        try {
            return change.get();
        } catch (DiskFullException harmless) {
            throw harmless;
        } catch (RuntimeException failure) {
            poison = failure;
            throw failure;
        }
    }
}
