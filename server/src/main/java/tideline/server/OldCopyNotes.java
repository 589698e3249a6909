package tideline.server;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.FileTrees;
import tideline.clock.CausalContext;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Replaced;
import tideline.record.Salvaged;
import tideline.record.entry.Tombstone;
import tideline.sync.Replica;
import tideline.sync.host.Lane;
import tideline.sync.host.Loop;
import tideline.sync.model.WriteOutcome;

/**
 * The copies that release 0.3.0 made in an import did not remove their originals. It noted those in {@code owed/} instead.
 * This turns each note into tombstones, and then deletes it. On the loop.
 *
 * <pre>a file for each batch   CRC-32C | its last tag | some tags | (key | (tag | all fields? | names)...)...</pre>
 */
record OldCopyNotes(Path folder, Loop loop, Replica replica, Lineage lineage) {
    private static final long RETRY_MILLIS = 10_000;

    /** Begins the name of a note of originals that set no value, and only said that their record exists. */
    private static final String CLAIMS = "record-claims-";

    /** @param lastCopy a note was written before its copies, and counts only if they were saved */
    private record Note(Path file, Tag lastCopy, List<Edit> removals) {}

    private record Found(@Nullable Note due, boolean areAnyLeft) {}

    void convert() {
        convertAfter(null);
    }

    private void convertAfter(@Nullable Path converted) {
        loop.offload(Lane.BULK, () -> findAfter(converted), found -> {
            if (found.due instanceof Note note) {
                replica.write(note.removals, outcome -> {
                    boolean isSaved = outcome instanceof WriteOutcome.Saved;
                    loop.schedule(isSaved ? 0 : RETRY_MILLIS, () -> convertAfter(isSaved ? note.file : null));
                });
            } else if (found.areAnyLeft) {
                loop.schedule(RETRY_MILLIS, this::convert);
            }
        });
    }

    private Found findAfter(@Nullable Path converted) {
        try {
            if (converted != null) {
                FileTrees.delete(converted);
            }
            List<Path> files = FileTrees.children(folder);
            Optional<Note> due = files.stream()
                    .flatMap(file -> ChecksummedFile.load(file, in -> read(file, in)).stream())
                    .filter(note -> new CausalContext(lineage, replica.readable()).covers(note.lastCopy))
                    .findFirst();
            return new Found(due.orElse(null), !files.isEmpty());
        } catch (UncheckedIOException _) {
            return new Found(null, true);
        }
    }

    private static Note read(Path file, ByteReader in) {
        boolean areClaims = String.valueOf(file.getFileName()).startsWith(CLAIMS);
        Tag lastCopy = Tag.readFrom(in);
        in.list(Tag::readFrom);
        return new Note(file, lastCopy, in.list(_ -> {
            var key = new Key(in.string(), in.string());
            return new Edit(
                    Op.PATCH, Merge.KEEP, key, List.of(), Salvaged.removing(in.list(_ -> readEntry(in, areClaims))));
        }));
    }

    private static Replaced readEntry(ByteReader in, boolean isClaim) {
        Tag last = Tag.readFrom(in);
        boolean presence = in.bool();
        List<String> fields = in.list(ByteReader::string);
        return isClaim ? new Replaced(last, List.of(Tombstone.CLAIM), false) : new Replaced(last, fields, presence);
    }
}
