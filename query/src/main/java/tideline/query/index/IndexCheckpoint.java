package tideline.query.index;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.query.segment.IndexFailure;
import tideline.query.segment.SegmentFolder;
import tideline.query.segment.SegmentLevels;
import tideline.store.row.KeyRange;

/**
 * The state from which an index goes on after a restart. It holds that state's segments, so their files stay. Thread-safe.
 *
 * <pre>checksum (4) | format | map | unbuilt ranges | each level's segments, with their dead rows</pre>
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
            saved = parse(Files.readAllBytes(file));
        } catch (IOException | MalformedException | IndexFailure _) {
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
            Path next = Files.createDirectories(folder.path()).resolve("checkpoint.new");
            Files.write(next, toBytes(state), CREATE, TRUNCATE_EXISTING, SYNC);
            Files.move(next, file, ATOMIC_MOVE);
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

    private static byte[] toBytes(IndexState state) {
        ByteWriter out = new ByteWriter().varLong(FORMAT);
        state.map().writeTo(out);
        out.list(
                state.unbuilt(),
                (range, _) ->
                        out.sized(range.from()).sized(range.until() instanceof byte[] until ? until : new byte[0]));
        state.levels().writeTo(out);
        return new ByteWriter(Integer.BYTES + out.size())
                .fixedInt(Checksums.of(out.buffer(), 0, out.size()))
                .raw(out.buffer(), 0, out.size())
                .buffer();
    }

    private IndexState parse(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        MalformedException.unless(in.fixedInt() == Checksums.of(bytes, Integer.BYTES, bytes.length), "bad checksum");
        MalformedException.unless(in.varLong() == FORMAT, "unknown format");
        ClockMap map = ClockMap.readFrom(in);
        List<KeyRange> unbuilt = in.list(_ -> {
            byte[] from = in.sized();
            byte[] until = in.sized();
            return new KeyRange(from, until.length == 0 ? null : until);
        });
        return new IndexState(SegmentLevels.readFrom(in, folder), unbuilt, map);
    }
}
