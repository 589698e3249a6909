package tideline.log;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.base.disk.ReadRefusedException;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;

/**
 * The lineage on disk, which outlives the blocks that brought it. The first release let it lag behind the open
 * segment, whose blocks carry their own openings. For one thread at a time.
 */
final class LineageFile implements AutoCloseable {
    static final String NAME = "lineage";
    static final long SALT = -1;

    private static final int CLOCKS_PER_COMMIT = 1 << 16;
    private static final byte[] NOTHING = {};

    private final CommitFile file;
    private final Lineage lineage;
    private int savedClocks;
    private int savedDisowned;
    private volatile long savedBytes;

    private LineageFile(CommitFile file, Lineage lineage, int savedClocks) {
        this.file = file;
        this.lineage = lineage;
        this.savedClocks = savedClocks;
        this.savedBytes = file.end();
    }

    /** Replaces any that is there, at one instant. */
    static LineageFile create(Disk disk, Lineage lineage) {
        return create(disk, lineage, SectorCopy.none(disk));
    }

    static LineageFile create(Disk disk, Lineage lineage, SectorCopy copy) {
        String draft = NAME + Disk.DRAFT;
        byte[] head = CommitFile.headed(SALT, NOTHING).toBytes();
        Disk.File file = disk.open(draft);
        SectorCopy ofDraft = SectorCopy.none(disk);
        ofDraft.follow(draft, head);
        var commits = new CommitFile(file, draft, SALT, head.length, ofDraft);
        var created = new LineageFile(commits, lineage, 0);
        try {
            file.truncate(0);
            file.write(0, head);
            file.sync();
            created.save();
            commits.finish();
            disk.rename(draft, NAME);
            disk.syncFolder();
            copy.follow(NAME, ofDraft);
            return new LineageFile(new CommitFile(file, NAME, SALT, commits.end(), copy), lineage, created.savedClocks);
        } catch (DiskFullException full) {
            file.close();
            disk.delete(draft);
            throw full;
        }
    }

    /** Fills the lineage, and takes over the file. */
    static LineageFile recover(Disk.File file, Lineage lineage, SectorCopy copy) {
        // The lineage may have been filled from another file first, and in another order.
        int[] saved = {0};
        Set<Long> disowned = new HashSet<>();
        Consumer<Clock> learn = clock -> {
            lineage.restore(clock);
            if (clock.parents().isEmpty() && lineage.isDisowned(clock.id())) {
                disowned.add(clock.id());
            }
            saved[0] += saved[0] < lineage.size() && lineage.get(saved[0]).id() == clock.id() ? 1 : 0;
        };
        var commits = new CommitFile(file, NAME, SALT, afterHead(file), copy);
        commits.recover(into(learn), () -> {});
        var recovered = new LineageFile(commits, lineage, saved[0]);
        recovered.savedDisowned = (int)
                lineage.disownedFrom(0).stream().takeWhile(disowned::contains).count();
        return recovered;
    }

    /** Fills the lineage and changes nothing on disk. Returns how many bytes of the file count. */
    static long load(Disk.File file, Lineage lineage) {
        return CommitFile.replay(file, SALT, afterHead(file), into(lineage::restore));
    }

    /** A clock that has been disowned is saved again, with no parents. */
    void save() {
        List<Long> disowned = lineage.disownedFrom(savedDisowned);
        for (int known = lineage.size(); savedClocks < known; ) {
            int upTo = Math.min(known, savedClocks + CLOCKS_PER_COMMIT);
            commit(IntStream.range(savedClocks, upTo).mapToObj(lineage::get));
            savedClocks = upTo;
            file.trim();
        }
        for (int from = 0; from < disowned.size(); from += CLOCKS_PER_COMMIT) {
            List<Long> some = disowned.subList(from, Math.min(disowned.size(), from + CLOCKS_PER_COMMIT));
            commit(some.stream().map(lineage::require));
            savedDisowned += some.size();
            file.trim();
        }
    }

    /** Whether all that has been saved can be read back. From any thread. */
    boolean isSound(Disk disk) {
        long end = savedBytes;
        try (Disk.File reading = disk.openToRead(NAME)) {
            return reading != null && new LogFrameReader(reading, SALT, 0).skipTo(end) >= end;
        } catch (ReadRefusedException _) {
            return false;
        }
    }

    @Override
    public void close() {
        file.close();
    }

    private void commit(Stream<Clock> clocks) {
        file.commit(List.of(encode(clocks)), NOTHING);
        savedBytes = file.end();
    }

    private static long afterHead(Disk.File file) {
        LogFrameReader frames = new LogFrameReader(file, SALT, 0);
        frames.head(NAME).expectEnd();
        return frames.offset();
    }

    private static CommitFile.Replay into(Consumer<Clock> learn) {
        return (_, data, _) -> data.forEach(clocks -> decode(new ByteReader(clocks), learn));
    }

    /** Names each writer once, as there may be a thousand clocks to a name. */
    private static byte[] encode(Stream<Clock> some) {
        Map<String, Integer> writers = new LinkedHashMap<>();
        ByteWriter clocks = new ByteWriter();
        some.forEachOrdered(clock -> {
            int writer = writers.computeIfAbsent(clock.writer(), _ -> writers.size());
            clocks.fixedLong(clock.id()).varLong(writer).list(clock.parents(), Tag::writeTo);
        });
        return new ByteWriter()
                .list(writers.keySet(), (writer, out) -> out.string(writer))
                .raw(clocks.buffer(), 0, clocks.size())
                .toBytes();
    }

    private static void decode(ByteReader in, Consumer<Clock> learn) {
        List<String> writers = in.list(ByteReader::string);
        while (in.remaining() > 0) {
            long id = in.fixedLong();
            String writer = writers.get((int) in.upTo(writers.size() - 1));
            learn.accept(new Clock(id, writer, in.list(Tag::readFrom)));
        }
    }
}
