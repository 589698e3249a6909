package tideline.files.content;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.bytes.Checksums;
import tideline.base.disk.ReadRefusedException;
import tideline.testkit.MemoryDisk;

class FileDraftTest {
    private final MemoryDisk disk = new MemoryDisk();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 1024, 1025, 262_144, 1_048_575, 1_048_576, 1_048_577})
    void aFileHasOneIdHoweverItsBytesArriveAndItsChunksAddUpToIt(int size) {
        byte[] bytes = randomBytes(size);
        CopyName name = store(bytes, 999);
        assertEquals(name, store(bytes, 300_000));
        assertEquals(List.of(name.path()), disk.list());
        assertEquals(
                HexFormat.of().formatHex(Checksums.sha256().digest(bytes)),
                name.id().hashHex());

        var hasher = new FileHasher(size);
        hasher.append(bytes);
        assertEquals(name.id(), hasher.finish());

        var read = new ByteArrayOutputStream();
        for (int chunk = 1; chunk <= name.id().lastChunk(); chunk++) {
            read.writeBytes(FileChunks.read(disk, name, chunk, FileChunks.readHashList(disk, name)));
        }
        assertArrayEquals(bytes, read.toByteArray());
    }

    @Test
    void aFlippedBitOrARefusedReadCostsJustItsChunk() {
        CopyName name = store(randomBytes(4096), 4096);
        disk.flipBit(name.path(), 1024);
        disk.refuseReadsAt(name.path(), 4095);
        byte[] hashList = FileChunks.readHashList(disk, name);
        assertNotNull(FileChunks.read(disk, name, 1, hashList));
        assertNull(FileChunks.read(disk, name, 2, hashList));
        assertNotNull(FileChunks.read(disk, name, 3, hashList));
        assertThrows(ReadRefusedException.class, () -> FileChunks.read(disk, name, 4, hashList));
    }

    @Test
    void anotherFileUnderTheNameFailsAtItsListOfHashes() {
        CopyName name = store(randomBytes(4096), 4096);
        disk.rename(store(new byte[4096], 4096).path(), name.path());
        assertNull(FileChunks.readHashList(disk, name));
    }

    private CopyName store(byte[] bytes, int pieceBytes) {
        try (var draft = new FileDraft(disk, 1)) {
            for (int at = 0; at < bytes.length; at += pieceBytes) {
                draft.append(Arrays.copyOfRange(bytes, at, Math.min(bytes.length, at + pieceBytes)));
            }
            var name = new CopyName(draft.finish(), CopyKind.KEPT);
            disk.rename(draft.name(), name.path());
            return name;
        }
    }

    private static byte[] randomBytes(int size) {
        byte[] bytes = new byte[size];
        new SplittableRandom(size).nextBytes(bytes);
        return bytes;
    }
}
