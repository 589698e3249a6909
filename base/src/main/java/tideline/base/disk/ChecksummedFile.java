package tideline.base.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;

/** A small file, {@code CRC-32C:4 body}, that is replaced whole. One that is damaged counts as missing. */
public final class ChecksummedFile {
    private ChecksummedFile() {}

    /** The contents to give to {@link Disk#replace}. */
    public static byte[] toBytes(ByteWriter body) {
        return new ByteWriter(Integer.BYTES + body.size())
                .fixedInt(Checksums.of(body.buffer(), 0, body.size()))
                .raw(body.buffer(), 0, body.size())
                .toBytes();
    }

    /** Empty if there are no bytes, their checksum is wrong, or the parser finds them malformed. */
    public static <T> Optional<T> parse(byte @Nullable [] bytes, Function<ByteReader, T> parser) {
        if (bytes == null) {
            return Optional.empty();
        }
        try {
            ByteReader in = new ByteReader(bytes);
            boolean isSound = in.fixedInt() == Checksums.of(bytes, Integer.BYTES, bytes.length);
            return isSound ? Optional.of(parser.apply(in)) : Optional.empty();
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    /** For the file of a cache, which also counts as missing if it cannot be read. */
    public static <T> Optional<T> load(Path file, Function<ByteReader, T> parser) {
        try {
            return parse(Files.readAllBytes(file), parser);
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** For the file of a cache. The folder is not synced, so a crash may bring back the file before. */
    public static void save(Path file, ByteWriter body) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + Disk.DRAFT);
        Files.createDirectories(file.getParent());
        Files.write(draft, toBytes(body), CREATE, TRUNCATE_EXISTING, SYNC);
        Files.move(draft, file, ATOMIC_MOVE);
    }
}
