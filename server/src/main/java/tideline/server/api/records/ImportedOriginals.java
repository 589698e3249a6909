package tideline.server.api.records;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.clock.CausalContext;
import tideline.clock.Tag;

/**
 * The salvaged writes whose values this replica has imported. A second copy would stand beside the first, or bring back a value
 * that has been replaced since. Only an import reads the files. On the commit lane.
 *
 * <pre>a file for each batch   CRC-32C | the tag of its last copy | the tags of its originals</pre>
 */
final class ImportedOriginals {
    private static final Logger LOG = LoggerFactory.getLogger(ImportedOriginals.class);

    /** The lines of a store come in the order of their keys, so their ticks form no spans. */
    private static final int PAGE_TICKS = 4096;

    private record Batch(Tag lastCopy, List<Tag> originals) {}

    private record Page(long clock, long number) {
        static Page of(Tag tag) {
            return new Page(tag.clock(), tag.tick() / PAGE_TICKS);
        }
    }

    private final Path folder;
    private final Set<Path> counted = new HashSet<>();
    private final Map<Page, BitSet> pages = new HashMap<>();
    private long lastNotedClock;

    ImportedOriginals(Path folder) {
        this.folder = folder;
    }

    /** Before the copies are logged. */
    void note(List<Tag> originals, Tag lastCopy) {
        if (!originals.isEmpty()) {
            lastNotedClock = lastCopy.clock();
            var out = new ByteWriter();
            lastCopy.writeTo(out);
            out.list(originals, Tag::writeTo);
            new FileDisk(folder).replace(nameOf(lastCopy.clock()), ChecksummedFile.toBytes(out));
        }
    }

    /** Returns whether a note had been begun for this clock, under which nothing was logged. */
    boolean withdraw(long clock) {
        if (clock != lastNotedClock) {
            return false;
        }
        try {
            FileTrees.delete(folder.resolve(nameOf(clock)));
        } catch (UncheckedIOException _) {
            // It never counts, since its copies will never be logged.
        }
        return true;
    }

    /** Takes in the notes whose copies have been logged. */
    void catchUpWith(CausalContext logged) {
        for (Path file : FileTrees.children(folder)) {
            if (counted.contains(file) || file.toString().endsWith(Disk.DRAFT)) {
                continue;
            }
            var batch = ChecksummedFile.parse(bytesOf(file), in -> new Batch(Tag.readFrom(in), in.list(Tag::readFrom)));
            if (batch.isEmpty()) {
                LOG.warn("{} is damaged, so the lines that it names are saved twice if they are imported again", file);
                counted.add(file);
            } else if (logged.covers(batch.get().lastCopy())) {
                batch.get().originals().forEach(this::add);
                counted.add(file);
            }
        }
    }

    boolean contains(Tag original) {
        return pages.get(Page.of(original)) instanceof BitSet page && page.get(bitOf(original));
    }

    private void add(Tag original) {
        pages.computeIfAbsent(Page.of(original), _ -> new BitSet()).set(bitOf(original));
    }

    private static int bitOf(Tag tag) {
        return (int) (tag.tick() % PAGE_TICKS);
    }

    private static String nameOf(long clock) {
        return HexFormat.of().toHexDigits(clock);
    }

    private static byte[] bytesOf(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
