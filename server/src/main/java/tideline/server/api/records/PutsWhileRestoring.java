package tideline.server.api.records;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.ChecksummedFile;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.entry.EntryScanner;
import tideline.record.entry.Reduction;
import tideline.record.entry.StoredRecord;

/**
 * The records that clients have put here since restoring began, which a restoring replica may read back. The store
 * cannot tell them: it keeps a put just as it keeps a patch, which says nothing of the record's other fields.
 *
 * <p>Forgetting one is safe, and costs its reader a 503. So the file is never synced, and its failures are passed over.
 * Thread-safe.
 *
 * <pre>
 * file   note...
 * note   size | CRC-32C:4 | spell:8 | the first tag of each clock | keys
 * </pre>
 */
public final class PutsWhileRestoring {
    /** Some hundreds of kilobytes, and a few megabytes if every id is as long as can be. The least lately put give way. */
    private static final int MAX_KEYS = 10_000;

    /** Beyond this the file is written anew, with only what is still remembered. */
    private static final int MAX_FILE_BYTES = 8 << 20;

    private static final int PIECE_BYTES = 64 << 10;

    /** @param since the first tick of each clock in this spell, or none if the record was not put in it */
    record OwnPut(Map<Long, Long> since) {
        static final OwnPut NONE = new OwnPut(Map.of());

        /** Whether the record was put here since restoring began, and has only values that were written here since. */
        boolean accountsFor(StoredRecord record) {
            if (since.isEmpty()) {
                return false;
            }
            Reduction entries = record.reduceQuickly();
            for (var piece = new ByteWriter(); entries.appendSome(PIECE_BYTES, piece); piece.clear()) {
                for (var entry = new EntryScanner(piece.buffer(), 0, piece.size()); entry.next(); ) {
                    boolean hasValues = !entry.isTombstone() && entry.end > entry.valuesFrom;
                    if (hasValues && entry.tick < since.getOrDefault(entry.clock, Long.MAX_VALUE)) {
                        return false;
                    }
                }
            }
            return true;
        }
    }

    private final Path file;
    private final LongSupplier presentSpell;
    private final SequencedSet<Key> keys = new LinkedHashSet<>();

    /** By clock, of the writes that were made here in this spell. */
    private final Map<Long, Long> firstTicks = new HashMap<>();

    private long spell;
    private long fileBytes;

    /** @param presentSpell names the present spell of restoring, across restarts, and is 0 outside one */
    public PutsWhileRestoring(Path file, LongSupplier presentSpell) {
        this.file = file;
        this.presentSpell = presentSpell;
        spell = presentSpell.getAsLong();
        try {
            for (var in = new ByteReader(Files.readAllBytes(file)); in.remaining() > 0; ) {
                ChecksummedFile.parse(in.sized(), this::readNote);
            }
        } catch (IOException | MalformedException _) {
            // There is none, or a power cut has taken its end.
        }
        rewrite();
    }

    /** To be taken before a write is made. */
    long spell() {
        return presentSpell.getAsLong();
    }

    /** For edits that have been saved, and were taken in this spell. */
    synchronized void add(long takenIn, List<Edit> edits, List<Tag> tags) {
        if (!isPresent(takenIn)) {
            return;
        }
        Tag first = tags.getFirst();
        List<Key> added = edits.stream()
                .filter(edit -> edit.op() == Op.PUT)
                .map(Edit::key)
                .toList();
        if (added.isEmpty() && first.tick() >= firstTicks.getOrDefault(first.clock(), Long.MAX_VALUE)) {
            return;
        }
        remember(List.of(first), added);
        if (fileBytes > MAX_FILE_BYTES) {
            rewrite();
        } else {
            append(List.of(first), added);
        }
    }

    synchronized OwnPut find(Key key) {
        return isPresent(spell) && keys.contains(key) ? new OwnPut(Map.copyOf(firstTicks)) : OwnPut.NONE;
    }

    /** Forgets what it knows of a spell that has ended. */
    private boolean isPresent(long someSpell) {
        long now = presentSpell.getAsLong();
        if (now != spell) {
            spell = now;
            keys.clear();
            firstTicks.clear();
            rewrite();
        }
        return now != 0 && now == someSpell;
    }

    private void remember(List<Tag> firsts, List<Key> added) {
        firsts.forEach(first -> firstTicks.merge(first.clock(), first.tick(), Math::min));
        added.forEach(keys::addLast);
        while (keys.size() > MAX_KEYS) {
            keys.removeFirst();
        }
    }

    private boolean readNote(ByteReader in) {
        boolean isOfThisSpell = in.fixedLong() == spell;
        if (isOfThisSpell) {
            remember(in.list(_ -> new Tag(in.fixedLong(), in.tick())), in.list(_ -> new Key(in.string(), in.string())));
        }
        return isOfThisSpell;
    }

    private void rewrite() {
        file.toFile().delete();
        fileBytes = 0;
        if (!firstTicks.isEmpty()) {
            append(
                    firstTicks.entrySet().stream()
                            .map(first -> new Tag(first.getKey(), first.getValue()))
                            .toList(),
                    keys);
        }
    }

    private void append(List<Tag> firsts, Collection<Key> added) {
        var note = new ByteWriter().fixedLong(spell);
        note.list(firsts, (first, _) -> note.fixedLong(first.clock()).varLong(first.tick()));
        note.list(List.copyOf(added), (key, _) -> note.string(key.collection()).string(key.id()));
        byte[] bytes = new ByteWriter().sized(ChecksummedFile.toBytes(note)).toBytes();
        try {
            Files.write(file, bytes, CREATE, APPEND);
            fileBytes += bytes.length;
        } catch (IOException _) {
            // It may end in half a note, so the next attempt starts it again.
            fileBytes = MAX_FILE_BYTES + 1L;
        }
    }
}
