package tideline.server.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.FileDisk;

/**
 * The notes that imports of salvaged writes leave in a data folder, as a backup's header carries them. Without them, a restored
 * replica would let a replaced value come back, or save a line twice. A note counts only once the writes that it names are
 * held, so one that is newer than the backup's snapshot does no harm.
 *
 * @param folders in the data folder, each of which holds small files
 */
public record ImportNotes(List<Path> folders) {
    /** Half of what a header may have. */
    private static final int MOST_BYTES = 32 << 20;

    private static final Pattern NAME = Pattern.compile("[0-9a-z-]+");

    public record Note(String folder, String name, byte[] contents) {
        void writeTo(ByteWriter out) {
            out.string(folder).string(name).sized(contents);
        }

        static Note readFrom(ByteReader in) {
            var note = new Note(in.string(), in.string(), in.sized());
            MalformedException.unless(NAME.matcher(note.name()).matches(), "illegal name of a note");
            return note;
        }
    }

    /**
     * Returns the known notes, and any others that are there now. A note never changes.
     *
     * @param allowsPartial whether to leave out those that do not fit, instead of failing
     */
    public List<Note> read(List<Note> known, boolean allowsPartial) throws IOException {
        List<Note> notes = new ArrayList<>(known);
        long bytes = known.stream().mapToLong(note -> note.contents().length).sum();
        for (Path folder : folders) {
            FileDisk disk = FileDisk.optional(folder);
            Set<String> names = in(folder, known).map(Note::name).collect(Collectors.toSet());
            for (String name : disk.list()) {
                if (NAME.matcher(name).matches()
                        && !names.contains(name)
                        && disk.readIfAble(name) instanceof byte[] contents) {
                    bytes += contents.length;
                    if (bytes <= MOST_BYTES) {
                        notes.add(new Note(String.valueOf(folder.getFileName()), name, contents));
                    } else if (!allowsPartial) {
                        throw new IOException("the notes of imports in " + folders + " are too large for a backup");
                    }
                }
            }
        }
        return notes;
    }

    public void restore(List<Note> notes) {
        for (Path folder : folders) {
            in(folder, notes).forEach(note -> FileDisk.optional(folder).replace(note.name(), note.contents()));
        }
    }

    private static Stream<Note> in(Path folder, List<Note> notes) {
        return notes.stream().filter(note -> folder.endsWith(note.folder()));
    }
}
