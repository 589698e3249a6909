package tideline.server.api.records;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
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
 * <p>Forgetting one is safe, and costs its reader a 503. Thread-safe.
 */
public final class PutsWhileRestoring {
    /** Some hundreds of kilobytes, and a few megabytes if every id is as long as can be. The oldest give way. */
    private static final int MAX_KEYS = 10_000;

    private static final int PIECE_BYTES = 64 << 10;

    private final SequencedSet<Key> keys = new LinkedHashSet<>();

    /** The first write since restoring began. A process writes under one clock. */
    private @Nullable Tag first;

    /** For edits that were taken, and saved, while the replica was restoring. */
    synchronized void add(List<Edit> edits, List<Tag> tags) {
        Tag tag = tags.getFirst();
        if (first == null || first.clock() != tag.clock() || tag.tick() < first.tick()) {
            first = tag;
        }
        for (Edit edit : edits) {
            if (edit.op() == Op.PUT) {
                keys.addLast(edit.key());
            }
            if (keys.size() > MAX_KEYS) {
                keys.removeFirst();
            }
        }
    }

    /** For when the replica is seen not to be restoring, since it may begin again. */
    synchronized void clear() {
        keys.clear();
        first = null;
    }

    /** Whether the record was put here since restoring began, and has only values that were written here since. */
    boolean accountFor(Key key, StoredRecord record) {
        if (!(firstIfPut(key) instanceof Tag since)) {
            return false;
        }
        Reduction entries = record.reduceQuickly();
        for (var piece = new ByteWriter(); entries.appendSome(PIECE_BYTES, piece); piece.clear()) {
            for (var entry = new EntryScanner(piece.buffer(), 0, piece.size()); entry.next(); ) {
                boolean hasValues = !entry.isTombstone() && entry.end > entry.valuesFrom;
                if (hasValues && (entry.clock != since.clock() || entry.tick < since.tick())) {
                    return false;
                }
            }
        }
        return true;
    }

    private synchronized @Nullable Tag firstIfPut(Key key) {
        return keys.contains(key) ? first : null;
    }
}
