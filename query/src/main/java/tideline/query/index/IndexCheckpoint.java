package tideline.query.index;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.ChecksummedFile;
import tideline.clock.ClockMap;
import tideline.query.segment.HeldLevels;
import tideline.query.segment.IndexFailure;
import tideline.query.segment.SegmentFolder;
import tideline.query.segment.SegmentLevels;
import tideline.store.row.KeyRange;

/**
 * The state from which an index goes on after a restart. It holds that state's segments, so their files stay. Thread-safe.
 *
 * <pre>format | map | unbuilt ranges | each level's segments, with their dead rows | [tombstones' reach]</pre>
 */
final class IndexCheckpoint {
    private static final int FORMAT = 1;

    private final SegmentFolder folder;
    private final Path file;
    private @Nullable IndexState saved;

    IndexCheckpoint(SegmentFolder folder) {
        this.folder = folder;
        this.file = folder.path().resolve("checkpoint");
    }

    /** Null if it is missing or damaged. Either way, the files that it does not name are deleted. */
    synchronized @Nullable IndexState load() {
        try {
            ChecksummedFile.load(file, this::readFrom).ifPresentOrElse(state -> saved = state, this::drop);
        } catch (IndexFailure _) {
            drop();
        }
        folder.deleteStrays(file);
        return saved;
    }

    /** Takes over the state. If this fails, the checkpoint before stays. */
    synchronized void save(IndexState state) {
        IndexState unused = state;
        try {
            folder.makeDurable(state.levels());
            ChecksummedFile.save(file, bodyOf(state));
            unused = saved;
            saved = state;
        } catch (IOException e) {
            throw new IndexFailure(e);
        } finally {
            if (unused != null) {
                unused.close();
            }
        }
    }

    synchronized void drop() {
        file.toFile().delete();
        if (saved != null) {
            saved.close();
            saved = null;
        }
    }

    private static ByteWriter bodyOf(IndexState state) {
        ByteWriter out = new ByteWriter().varLong(FORMAT);
        state.map().writeTo(out);
        out.list(
                state.unbuilt(),
                (range, _) ->
                        out.sized(range.from()).sized(range.until() instanceof byte[] until ? until : new byte[0]));
        state.levels().writeTo(out);
        if (!state.tombstoneReach().isEmpty()) {
            state.tombstoneReach().writeTo(out);
        }
        return out;
    }

    private IndexState readFrom(ByteReader in) {
        MalformedException.unless(in.varLong() == FORMAT, "unknown format");
        ClockMap map = ClockMap.readFrom(in);
        List<KeyRange> unbuilt = in.list(_ -> {
            byte[] from = in.sized();
            byte[] until = in.sized();
            return new KeyRange(from, until.length == 0 ? null : until);
        });
        HeldLevels levels = SegmentLevels.readFrom(in, folder);
        return new IndexState(levels, unbuilt, map, in.remaining() == 0 ? ClockMap.EMPTY : ClockMap.readFrom(in));
    }
}
