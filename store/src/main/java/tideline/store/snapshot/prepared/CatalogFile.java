package tideline.store.snapshot.prepared;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.ChecksummedFile;
import tideline.clock.ClockMap;

/**
 * What a depot must remember across a restart, in a {@link ChecksummedFile}.
 *
 * <pre>format (1) | every checkpoint mentioned | the numbers of those in use | the catalog, if any</pre>
 */
record CatalogFile(BandCheckpoints checkpoints, @Nullable PreparedCatalog catalog) {
    private static final int FORMAT = 1;
    private static final String FILE = "index";

    /** Empty if it is missing, damaged, or of another version. */
    static Optional<CatalogFile> load(Path folder) {
        return ChecksummedFile.load(folder.resolve(FILE), CatalogFile::readFrom);
    }

    /** The files that it refers to must have been synced. */
    void save(Path folder) {
        try {
            ChecksummedFile.save(folder.resolve(FILE), body());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static CatalogFile readFrom(ByteReader in) {
        MalformedException.unless(in.oneByte() == FORMAT, "unknown format");
        LongFunction<BandCheckpoint> byNumber = readCheckpoints(in);
        return new CatalogFile(
                new BandCheckpoints(in.list(number -> byNumber.apply(number.varLong()))),
                in.bool() ? PreparedCatalog.readFrom(in, byNumber) : null);
    }

    private ByteWriter body() {
        ByteWriter out = new ByteWriter().oneByte(FORMAT);
        writeCheckpoints(out);
        out.list(checkpoints.all(), (checkpoint, _) -> out.varLong(checkpoint.number()));
        out.bool(catalog != null);
        if (catalog != null) {
            catalog.writeTo(out);
        }
        return out;
    }

    private static LongFunction<BandCheckpoint> readCheckpoints(ByteReader in) {
        Map<Long, BandCheckpoint> byNumber = new HashMap<>();
        ClockMap previous = ClockMap.EMPTY;
        for (int left = in.count(1); left > 0; left--) {
            BandCheckpoint checkpoint = BandCheckpoint.readFrom(in, previous);
            byNumber.put(checkpoint.number(), checkpoint);
            previous = checkpoint.map();
        }
        return number -> Objects.requireNonNull(byNumber.get(number));
    }

    private void writeCheckpoints(ByteWriter out) {
        SortedMap<Long, BandCheckpoint> byNumber = new TreeMap<>();
        Stream.concat(checkpoints.all().stream(), Stream.ofNullable(catalog).flatMap(PreparedCatalog::checkpoints))
                .forEach(checkpoint -> byNumber.put(checkpoint.number(), checkpoint));
        out.varLong(byNumber.size());
        ClockMap previous = ClockMap.EMPTY;
        for (BandCheckpoint checkpoint : byNumber.values()) {
            checkpoint.writeTo(out, previous);
            previous = checkpoint.map();
        }
    }
}
