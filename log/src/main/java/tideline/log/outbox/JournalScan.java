package tideline.log.outbox;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import tideline.base.bytes.ByteReader;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;

/** What a start finds in the journal. It reads both copies of every segment, and changes nothing. */
final class JournalScan {
    final Segments segments = new Segments();

    /** Segments that a crash left behind as they were being made or deleted. */
    final List<Long> leftovers = new ArrayList<>();

    /** Segments of which one copy lacks something that the other has. */
    final SortedSet<Long> unrepaired = new TreeSet<>();

    /** Segments that lack something in both copies. */
    final SortedSet<Long> incomplete = new TreeSet<>();

    /** Their damaged copies, but for one that lacks only the very last frame, as after a crash. */
    final List<String> damaged = new ArrayList<>();

    ClockMap shown = ClockMap.EMPTY;
    long highestStamp;

    JournalScan(Disk disk, SortedMap<Long, Catalog.Entry> catalog) {
        SortedSet<Long> numbers = new TreeSet<>(catalog.keySet());
        long lastListed = numbers.isEmpty() ? 0 : numbers.getLast();
        numbers.addAll(MirroredFile.numbersOn(disk));
        List<byte[]> shownChanges = new ArrayList<>();
        for (long number : numbers) {
            Catalog.Entry listed = catalog.getOrDefault(number, Catalog.Entry.UNLISTED);
            if (!catalog.containsKey(number) && number < lastListed) {
                leftovers.add(number);
                continue;
            }
            MirroredFile.Contents contents = MirroredFile.readAll(disk, number);
            if (contents.mayHideFrames()) {
                throw new OutboxUnreadableException(MirroredFile.nameOf(number));
            }
            if (!catalog.containsKey(number) && contents.frames().size() <= 1) {
                leftovers.add(number);
                continue;
            }
            long end = listed.sealedEnd() == 0 ? contents.end() : listed.sealedEnd();
            segments.begin(number, end, listed);
            if (!contents.damaged().isEmpty()) {
                unrepaired.add(number);
            }
            (listed.sealedEnd() == 0 ? contents.damagedBeforeTheEnd() : contents.damaged())
                    .forEach(copy -> damaged.add(copy.of(MirroredFile.nameOf(number))));
            scan(number, contents.upTo(end), listed, shownChanges);
            if (end == 0 || !contents.upTo(end).isWholeUpTo(end)) {
                incomplete.add(number);
            }
        }
        shownChanges.forEach(changes -> shown = MapChanges.read(shown, new ByteReader(changes)));
    }

    /** Leaves the changes that lead from {@link #shown} to the latest shown map. */
    private void scan(long number, MirroredFile.Contents contents, Catalog.Entry listed, List<byte[]> shownChanges) {
        Set<Long> bases = new HashSet<>();
        long wholeThrough = 0;
        for (MirroredFile.Frame frame : contents.frames()) {
            boolean followsOn = frame.offset() == wholeThrough;
            wholeThrough = followsOn ? frame.end() : wholeThrough;
            Item.forEachIn(frame, (item, offset) -> {
                switch (item) {
                    case Item.Head head -> {
                        shown = head.shown();
                        shownChanges.clear();
                        highestStamp = Math.max(highestStamp, head.highestStamp());
                        bases.add((long) offset);
                    }
                    case Item.Shown(byte[] changes, long stamp) -> {
                        highestStamp = Math.max(highestStamp, stamp);
                        if (followsOn) {
                            shownChanges.add(changes);
                        }
                    }
                    case Item.Base _ -> {
                        if (bases.contains(Item.HEAD_OFFSET)) {
                            bases.add((long) offset);
                        }
                    }
                    case Item.Stored stored -> {
                        if (bases.contains(stored.baseOffset()) && listed.counts(offset)) {
                            ClockMap lastTags = Parcel.lastTagsOf(Parcel.blocksIn(stored.parcel()));
                            segments.add(Position.of(number, offset), lastTags, stored.parcel().length);
                        }
                    }
                }
            });
        }
    }
}
