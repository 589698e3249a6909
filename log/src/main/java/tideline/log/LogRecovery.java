package tideline.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.Disk;
import tideline.base.disk.ReadRefusedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.record.block.Block;

/**
 * Rebuilds the index from a folder. It reads the lineage, the head of each sealed segment, and the whole of the open
 * one. Damage further inside a sealed segment is found when that part is read.
 */
final class LogRecovery {
    private final Disk disk;
    private final Lineage lineage;
    private final List<Segment> segments = new ArrayList<>();

    private final SectorCopy segmentCopy;
    private final SectorCopy lineageCopy;
    private boolean hasRestored;

    LogRecovery(Disk disk, Lineage lineage) {
        this.disk = disk;
        this.segmentCopy = SectorCopy.ofSegments(disk);
        this.lineageCopy = SectorCopy.ofLineage(disk);
        this.lineage = lineage;
    }

    /** Readies the folder for appending, creating an empty log if there is none. */
    SegmentAppender recover(LogLimits limits) {
        // A process that was killed may have left changes that a power cut would still undo.
        disk.syncFolder();
        List<SegmentName> names = SegmentName.among(disk.list());
        if (names.isEmpty()) {
            requireWhole(ClockMap.EMPTY);
            names = List.of(create());
        }
        try {
            restoreLastSector(LineageFile.NAME, LineageFile.SALT);
        } finally {
            restoreLastSector(names.getLast().file(), names.getLast().number());
        }
        readHeads(names);
        removeLeftovers(names);
        try {
            return takeOverFiles(limits);
        } catch (RuntimeException failure) {
            segmentCopy.close();
            lineageCopy.close();
            throw failure;
        }
    }

    /** Whether {@link #recover} found a last sector spoilt, and put it back from its copy. */
    boolean hasRestored() {
        return hasRestored;
    }

    private SegmentAppender takeOverFiles(LogLimits limits) {
        LineageFile lineageFile = takeOver(LineageFile.NAME, file -> LineageFile.recover(file, lineage, lineageCopy));
        try {
            Segment last = segments.getLast();
            requireKnown(last.after());

            CommitFile openFile = takeOver(last.name().file(), file -> {
                var commits = new CommitFile(file, last.name().file(), last.number(), last.sizeBytes(), segmentCopy);
                commits.recover(replay(), () -> requireWhole(segments.getLast().after()));
                return commits;
            });
            segments.add(segments.removeLast().sized(openFile.end()));
            return new SegmentAppender(
                    disk,
                    lineage,
                    limits,
                    new SegmentCatalog(index()),
                    lineageFile,
                    openFile,
                    new SegmentAppender.Copies(segmentCopy, lineageCopy));
        } catch (RuntimeException failure) {
            lineageFile.close();
            throw failure;
        }
    }

    /** The index that {@link #recover} would give, without changing anything. */
    SegmentIndex inspect() {
        List<SegmentName> names = SegmentName.among(disk.list());
        if (names.isEmpty()) {
            throw new LogDamagedException("the log has no segments");
        }
        readHeads(names);
        read(LineageFile.NAME, file -> LineageFile.load(file, lineage));
        Segment last = segments.getLast();
        requireKnown(last.after());
        long end = read(last.name().file(), file -> CommitFile.replay(file, last.number(), last.sizeBytes(), replay()));
        requireWhole(segments.getLast().after());
        segments.add(segments.removeLast().sized(end));
        return index();
    }

    /** A refusal is thrown only at the end, since the log may then be set aside as it is. */
    private void restoreLastSector(String name, long salt) {

        ReadRefusedException refused = null;
        for (CopiedBytes copied : CopiedBytes.of(disk, name)) {
            try (Disk.File file = disk.openToRead(name)) {
                if (file != null && copied.areLostFrom(file, salt)) {
                    copied.writeBack(disk);
                    hasRestored = true;
                }
            } catch (ReadRefusedException refusal) {
                refused = refusal;
            }
        }
        if (refused != null) {
            throw refused;
        }
    }

    private SegmentName create() {
        if (!disk.list().contains(LineageFile.NAME)) {
            LineageFile.create(disk, new Lineage()).close();
        }
        SegmentName name = SegmentName.raw(1);
        disk.replace(
                name.file(), CommitFile.headed(1, SegmentHead.FIRST.toBytes()).toBytes());
        return name;
    }

    private void readHeads(List<SegmentName> names) {
        long previousFileBytes = 0;
        for (SegmentName name : names) {
            if (!segments.isEmpty() && segments.getLast().number() + 1 != name.number()) {
                throw new LogDamagedException("the segment before " + name.file() + " is missing");
            }
            long sealedBytes = previousFileBytes;
            previousFileBytes = read(name.file(), file -> {
                addSegment(name, new LogFrameReader(file, name.number(), 0), sealedBytes);
                return file.size();
            });
        }
        if (names.getLast().packed()) {
            throw new LogDamagedException("the segment after " + names.getLast().file() + " is missing");
        }
    }

    private void addSegment(SegmentName name, LogFrameReader frames, long previousFileBytes) {
        ClockMap similar =
                segments.isEmpty() ? ClockMap.EMPTY : segments.getLast().after();
        SegmentHead head = SegmentHead.readFrom(frames.head(name.file()), similar);
        if (!segments.isEmpty()) {
            segments.add(segments.removeLast().sealedBy(head, previousFileBytes));
        }
        segments.add(Segment.empty(name, head, frames.offset()));
    }

    /** What a crash in the middle of starting or repacking a segment leaves behind. */
    private void removeLeftovers(List<SegmentName> names) {
        for (String file : disk.list()) {
            String draftOf = file.endsWith(Disk.DRAFT) ? file.substring(0, file.lastIndexOf('.')) : "";
            if (!SegmentName.among(List.of(draftOf)).isEmpty()) {
                disk.delete(file);
            }
        }
        names.stream()
                .filter(SegmentName::packed)
                .forEach(name -> disk.delete(SegmentName.raw(name.number()).file()));
    }

    private CommitFile.Replay replay() {
        return (offset, data, note) -> {
            List<Block> blocks = data.stream().map(Block::parse).toList();
            blocks.forEach(block -> block.ranges().openings().forEach(lineage::add));
            Segment open = segments.removeLast();
            open.offsets().note(open.end(), offset);
            segments.add(open.with(blocks, new ByteReader(note).signedLong()).sized(offset));
        };
    }

    private void requireKnown(ClockMap checkpoint) {
        if (!lineage.knows(checkpoint)) {
            throw new LogDamagedException("the lineage lacks clocks that the log names");
        }
    }

    private void requireWhole(ClockMap newest) {
        long lost = new CausalContext(lineage, newest)
                .countMissing(ClockMap.EMPTY.join(OpenSpans.read(disk).writes(), lineage));
        if (lost > 0) {
            throw new LogDamagedException(
                    "the log has lost its end, with %d writes that were confirmed".formatted(lost));
        }
    }

    private SegmentIndex index() {
        return SegmentIndex.of(segments.subList(0, segments.size() - 1), segments.getLast(), lineage);
    }

    private <T> T read(String name, Function<Disk.File, T> reading) {
        try (Disk.File file = disk.openToRead(name)) {
            if (file == null) {
                throw new LogDamagedException(name + " is missing");
            }
            return reading.apply(file);
        } catch (MalformedException damage) {
            throw new LogDamagedException(name + " is damaged: " + damage.getMessage(), damage);
        }
    }

    /** Leaves the file open, unless recovering it fails. */
    private <T> T takeOver(String name, Function<Disk.File, T> recovering) {
        return read(name, _ -> {
            Disk.File file = disk.open(name);
            try {
                return recovering.apply(file);
            } catch (RuntimeException failure) {
                file.close();
                throw failure;
            }
        });
    }
}
