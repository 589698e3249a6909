package tideline.store.snapshot.prepared;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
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
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;

/**
 * What a depot must remember across a restart, in one file that is replaced whole.
 *
 * <pre>format (1) | every checkpoint mentioned | the numbers of those in use | the catalog, if any | CRC-32C (4)</pre>
 */
record CatalogFile(BandCheckpoints checkpoints, @Nullable PreparedCatalog catalog) {
    private static final int FORMAT = 1;
    private static final String FILE = "index";

    /** Empty if it is missing, damaged, or of another version. */
    static Optional<CatalogFile> load(Path folder) {
        try {
            return Optional.of(parse(Files.readAllBytes(folder.resolve(FILE))));
        } catch (IOException | MalformedException _) {
            return Optional.empty();
        }
    }

    /** The files that it refers to must have been synced. */
    void save(Path folder) {
        try {
            Path partial = Files.createDirectories(folder).resolve(FILE + ".new");
            Files.write(partial, toBytes(), CREATE, TRUNCATE_EXISTING, SYNC);
            Files.move(partial, folder.resolve(FILE), ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static CatalogFile parse(byte[] bytes) {
        int end = bytes.length - Integer.BYTES;
        MalformedException.unless(
                end > 0 && new ByteReader(bytes, end, Integer.BYTES).fixedInt() == Checksums.of(bytes, 0, end),
                "bad checksum");
        ByteReader in = new ByteReader(bytes, 0, end);
        MalformedException.unless(in.oneByte() == FORMAT, "unknown format");
        LongFunction<BandCheckpoint> byNumber = readCheckpoints(in);
        return new CatalogFile(
                new BandCheckpoints(in.list(number -> byNumber.apply(number.varLong()))),
                in.bool() ? PreparedCatalog.readFrom(in, byNumber) : null);
    }

    private byte[] toBytes() {
        ByteWriter out = new ByteWriter().oneByte(FORMAT);
        writeCheckpoints(out);
        out.list(checkpoints.all(), (checkpoint, _) -> out.varLong(checkpoint.number()));
        out.bool(catalog != null);
        if (catalog != null) {
            catalog.writeTo(out);
        }
        return out.fixedInt(Checksums.of(out.buffer(), 0, out.size())).toBytes();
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
