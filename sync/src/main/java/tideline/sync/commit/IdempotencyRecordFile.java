package tideline.sync.commit;

import static tideline.sync.commit.IdempotencyRecordFrames.framed;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.FramedFile;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.log.outbox.Outbox;
import tideline.sync.commit.IdempotencyRecordFrames.Frame;
import tideline.sync.commit.IdempotencyRecordFrames.Refusal;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Storage;

/**
 * The tags that the latest requests with a key were given, so that a copy which comes after a crash is not saved again.
 *
 * <p>An idempotency record is durable before its writes are logged. So it only counts if its tags are held: a crash ends the clock,
 * and a commit that fails without one has its idempotency records cut off before its ticks are used again. It is written
 * on the commit lane, and read on any thread.
 *
 * <p>A power cut may destroy the whole sector that is being appended to. So the frames that reach into the last sector
 * are also in one of two <em>tail</em> files. Commits take those in turns, and can thus sync theirs together with the
 * idempotency records: the other has all that the two of them endanger.
 *
 * <p>Once its writes are logged, a frame is also added to a <em>mirror</em>, so that one bad sector costs no idempotency record. No
 * commit waits for the mirror to be synced.
 *
 * <p>A file that the disk will not wholly read is never rewritten, since the error may pass. It is <em>set aside</em>
 * under a name that gives its turn and how many of its bytes count, and is read with the others until a whole file of
 * later idempotency records has filled. The idempotency records that were made beside another log are set aside too.
 *
 * <pre>frame, for each commit: list of (key | clock (8) | list of runs of ticks)</pre>
 */
public final class IdempotencyRecordFile {
    /** Those that peers have given back. They last as long as a file that was set aside. */
    public static final String RETURNED = "receipts-returned";

    private static final String NEWER = "receipts";
    private static final String OLDER = "receipts-older";
    private static final String MIRROR = "receipts-mirror";
    private static final String OLDER_MIRROR = "receipts-mirror-older";
    private static final List<String> TAILS = List.of("receipts-tail-0", "receipts-tail-1");

    private static final List<String> CURRENT =
            Stream.concat(Stream.of(NEWER), TAILS.stream()).toList();
    private static final String ASIDE = "receipts-aside-";
    private static final Pattern ASIDE_NAME = Pattern.compile(ASIDE + "([0-9]{1,9})-([0-9]{1,18})");

    /** Over 10,000 requests. */
    private static final int FULL_BYTES = 768 << 10;

    private record Aside(int turn, long end) {
        String name() {
            return ASIDE + turn + "-" + end;
        }
    }

    /**
     * How far the newer file goes.
     *
     * @param tail the frames that reach into its last sector
     * @param tailFile which one has them
     */
    private record End(long offset, List<Frame> tail, int tailFile) {}

    private static final End UNREAD = new End(-1, List.of(), 0);

    private final Disk disk;
    private final Predicate<Tag> wasSaved;
    private volatile List<Refusal> unread = List.of();

    /** Of the idempotency records whose writes were logged. */
    private End kept = UNREAD;

    private End written = UNREAD;
    private List<Frame> added = List.of();
    private boolean hasUnkept;
    private boolean isRenewed;

    /** @param wasSaved false for a write that an earlier run on this log surely did not save */
    public IdempotencyRecordFile(Disk disk, Predicate<Tag> wasSaved) {
        this.disk = disk;
        this.wasSaved = wasSaved;
    }

    static IdempotencyRecordFile open(Storage storage) {
        Outbox outbox = storage.outbox();
        var held = new CausalContext(storage.lineage(), storage.log().extent().newest());
        held.add(outbox.lastTags());
        // A blind write is saved in the outbox alone.
        boolean mayLackWrites = outbox.isNew() || !outbox.losses().isEmpty();
        var file = new IdempotencyRecordFile(storage.disk(), tag -> mayLackWrites || held.covers(tag));
        file.makeMissingMirrors();
        return file;
    }

    /** An earlier build made none. Before any write is taken. */
    synchronized void makeMissingMirrors() {
        List<String> names = disk.list();
        if (names.contains(OLDER) && !names.contains(OLDER_MIRROR)) {
            makeMirror(OLDER_MIRROR, new IdempotencyRecordFrames(disk).read(OLDER));
        }
        if (names.contains(NEWER) && !names.contains(MIRROR)) {
            makeMirror(MIRROR, readCurrent());
        }
    }

    private void makeMirror(String name, IdempotencyRecordFrames found) {
        try {
            if (found.isWhole()) {
                disk.replace(name, framed(found.frames()));
            }
        } catch (UncheckedIOException | DiskFullException _) {
            // The replica can run without it, and the next start tries again.
        }
    }

    /** Oldest first, as far as they can be read, and whether or not their writes were saved. While nothing is written. */
    public static void read(Disk disk, Consumer<IdempotencyRecord> each) {
        IdempotencyRecordFrames found = readEarlier(disk);
        CURRENT.forEach(found::read);
        found.fillFrom(MIRROR).idempotencyRecords().forEach(each);
    }

    public static boolean holdsIdempotencyRecords(String fileName) {
        return fileName.startsWith(NEWER);
    }

    /** For a folder whose log may lack writes that were saved, and that may well come back. Before any write is taken. */
    public static void setAside(Disk disk) {
        CURRENT.forEach(name -> setAside(disk, name, Integer.MAX_VALUE));
        setAside(disk, MIRROR, Integer.MAX_VALUE);
    }

    /** For a new folder. */
    public static void restore(Disk disk, List<IdempotencyRecord> idempotencyRecords) {
        if (!idempotencyRecords.isEmpty()) {
            List<Frame> frames = idempotencyRecords.stream()
                    .map(idempotencyRecord -> Frame.of(List.of(idempotencyRecord)))
                    .toList();
            disk.replace(new Aside(0, Integer.MAX_VALUE).name(), framed(frames));
            disk.replace(OLDER_MIRROR, framed(frames));
        }
    }

    /** Oldest first, without any whose ticks may yet be given to other writes. */
    public synchronized List<IdempotencyRecord> readKept() {
        IdempotencyRecordFrames earlier = readEarlier(disk);
        IdempotencyRecordFrames current = readCurrent();
        unread = Stream.concat(earlier.refusals().stream(), current.refusals().stream())
                .toList();
        earlier.frames().addAll(current.frames());
        return earlier.idempotencyRecords();
    }

    /** The idempotency records of writes that were saved before this call, oldest first. */
    public synchronized List<IdempotencyRecord> readThoseOf(CausalContext saved) {
        List<IdempotencyRecord> idempotencyRecords = new ArrayList<>();
        read(disk, idempotencyRecords::add);
        idempotencyRecords.removeIf(idempotencyRecord -> !saved.covers(idempotencyRecord.lastTag()));
        return idempotencyRecords;
    }

    /** Whether a whole file has filled beside this log, so that idempotency records from anywhere else would have given way. */
    public synchronized boolean hasOnlyItsOwn() {
        List<String> names = disk.list();
        return names.contains(OLDER)
                && !names.contains(RETURNED)
                && asides(disk).isEmpty();
    }

    /** Whether the disk refused anything to the last {@link #readKept}. */
    public boolean hasUnread() {
        return !unread.isEmpty();
    }

    /** Whether any of those refusals is over. This holds up no commit, however long the disk takes. */
    public boolean canReadMore() {
        return !unread.stream().allMatch(refusal -> refusal.lasts(disk));
    }

    /** Before each commit that has local writes, whether or not it has idempotency records. */
    synchronized void write(List<IdempotencyRecord> idempotencyRecords) {
        if (idempotencyRecords.isEmpty() && !hasUnkept) {
            return;
        }
        try {
            append(idempotencyRecords);
        } catch (UncheckedIOException _) {
            // A bad sector here must not stop the replica at every such write.
            isRenewed = false;
            append(idempotencyRecords);
        }
    }

    /** The writes of the idempotency records that were last written have been logged. */
    synchronized void keep() {
        if (hasUnkept) {
            kept = written;
            hasUnkept = false;
            mirrorAdded();
        }
    }

    private void mirrorAdded() {
        try (Disk.File mirror = disk.open(MIRROR)) {
            mirror.write(mirror.size(), framed(added));
        } catch (UncheckedIOException | DiskFullException _) {
            // The writes are saved, so the commit must not fail. The next run makes the mirror whole.
        }
    }

    private void append(List<IdempotencyRecord> idempotencyRecords) {
        if (!isRenewed) {
            renew();
        }
        if (kept.offset() >= FULL_BYTES && !hasUnkept) {
            if (disk.list().contains(MIRROR)) {
                disk.rename(MIRROR, OLDER_MIRROR);
            }
            disk.rename(NEWER, OLDER);
            kept = new End(0, List.of(), kept.tailFile());
            asides(disk).forEach(aside -> disk.delete(aside.name()));
            disk.delete(RETURNED);
            disk.syncFolder();
        }
        long usedEnd = hasUnkept ? Long.MAX_VALUE : kept.offset();
        hasUnkept = true;
        added = idempotencyRecords.isEmpty() ? List.of() : List.of(Frame.of(idempotencyRecords));
        byte[] bytes = framed(added);
        written = endAt(
                kept.offset() + bytes.length,
                Stream.concat(kept.tail().stream(), added.stream()).toList(),
                1 - kept.tailFile());
        try (Disk.File file = disk.open(NEWER);
                Disk.File tail = disk.open(TAILS.get(written.tailFile()))) {
            overwriteFrom(kept.offset(), file, bytes, usedEnd);
            overwriteFrom(0, tail, framed(written.tail()), Long.MAX_VALUE);
            file.syncWith(tail);
        }
        if (kept.offset() == 0) {
            disk.syncFolder();
        }
    }

    /**
     * Puts the kept idempotency records into new files, before the first append and after a failed one. The old files may have bad
     * sectors or unsynced changes, and a tail file may have the only copy of a frame.
     */
    private void renew() {
        IdempotencyRecordFrames current = readCurrent();
        if (!current.isWhole() && kept.equals(UNREAD)) {
            setAside(disk);
        } else if (!current.isWhole()) {
            setAside(disk, NEWER, kept.offset());
            setAside(disk, MIRROR, Integer.MAX_VALUE);
        }
        List<Frame> frames = current.isWhole() ? List.copyOf(current.frames()) : kept.tail();
        byte[] contents = framed(frames);
        disk.replace(NEWER, contents);
        kept = endAt(contents.length, frames, 0);
        for (String name : TAILS) {
            disk.replace(name, framed(kept.tail()));
        }
        DiskRoom.suffices(() -> disk.replace(MIRROR, contents));
        isRenewed = true;
    }

    private IdempotencyRecordFrames readCurrent() {
        var found = new IdempotencyRecordFrames(disk);
        if (!kept.equals(UNREAD)) {
            found.read(NEWER, kept.offset()).frames().addAll(kept.tail());
            return found.fillFrom(MIRROR);
        }
        CURRENT.forEach(found::read);
        SequencedSet<Frame> frames = found.frames();
        frames.removeAll(new IdempotencyRecordFrames(disk).read(OLDER).frames());
        // The last run may have ended between a frame and its writes. No peer can have those, so they never come back.
        if (!frames.isEmpty()
                && frames.getLast().idempotencyRecords().stream()
                        .map(IdempotencyRecord::lastTag)
                        .noneMatch(wasSaved)) {
            frames.removeLast();
        }
        return found.fillFrom(MIRROR);
    }

    /** @param frames some that end there, and at least those of the last sector */
    private End endAt(long offset, List<Frame> frames, int tailFile) {
        int first = frames.size();
        for (long bytes = 0; bytes < offset % disk.sectorBytes(); ) {
            bytes = FramedFile.offsetAfter(bytes, frames.get(--first).bytes());
        }
        return new End(offset, List.copyOf(frames.subList(first, frames.size())), tailFile);
    }

    /**
     * Erases the file from an offset on, and writes there. Zeros fill the last sector, since a sync that changes a file's
     * size must also commit the file system's journal.
     *
     * @param usedEnd only zeros lie beyond this
     */
    private void overwriteFrom(long offset, Disk.File file, byte[] bytes, long usedEnd) {
        long end = offset + bytes.length;
        long zerosEnd = end > file.size()
                ? Math.ceilDiv(end, disk.sectorBytes()) * disk.sectorBytes()
                : Math.min(usedEnd, file.size());
        file.write(offset, Arrays.copyOf(bytes, (int) (Math.max(end, zerosEnd) - offset)));
    }

    private static IdempotencyRecordFrames readEarlier(Disk disk) {
        IdempotencyRecordFrames found =
                new IdempotencyRecordFrames(disk).read(OLDER).fillFrom(OLDER_MIRROR);
        asides(disk).forEach(aside -> found.fillFrom(aside.name(), aside.end()));
        return found;
    }

    private static void setAside(Disk disk, String name, long end) {
        if (disk.list().contains(name)) {
            List<Aside> earlier = asides(disk);
            disk.rename(
                    name, new Aside(earlier.isEmpty() ? 0 : earlier.getLast().turn() + 1, end).name());
            disk.syncFolder();
        }
    }

    /** Oldest first. */
    private static List<Aside> asides(Disk disk) {
        return disk.list().stream()
                .map(ASIDE_NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new Aside(Integer.parseInt(name.group(1)), Long.parseLong(name.group(2))))
                .sorted(Comparator.comparingInt(Aside::turn))
                .toList();
    }
}
