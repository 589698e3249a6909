package tideline.server.http;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.budget.DiskBudget;
import tideline.base.budget.DiskShare;
import tideline.testkit.OpenFiles;

class ByteSpoolTest {
    private static final int MEMORY_BYTES = 100_000;
    private static final int DISK_BYTES = 512 << 10;

    @Test
    void whatASpoolTakesComesOutInOrderAndAllRoomIsGivenBack(@TempDir Path folder) throws IOException {
        long seed = new Random().nextLong();
        var random = new Random(seed);
        var space = Spaces.of(folder, MEMORY_BYTES, DISK_BYTES);
        var taken = new ByteArrayOutputStream();
        var given = new ByteArrayOutputStream();
        try (var spool = new ByteSpool(space)) {
            for (int round = 0; round < 50; round++) {
                for (int i = random.nextInt(60); i > 0; i--) {
                    byte[] piece = new byte[random.nextInt(ByteSpool.PIECE_BYTES)];
                    random.nextBytes(piece);
                    if (spool.offer(piece)) {
                        taken.write(piece);
                    }
                }
                assertTrue(spool.sizeBytes() <= ByteSpool.FREE_BYTES + MEMORY_BYTES + DISK_BYTES, "seed " + seed);
                for (int i = random.nextInt(40); i > 0 && spool.poll() instanceof byte[] piece; i--) {
                    given.write(piece);
                }
            }
            while (spool.poll() instanceof byte[] piece) {
                given.write(piece);
            }
            assertTrue(spool.offer(new byte[MEMORY_BYTES]) && spool.offer(new byte[MEMORY_BYTES]));
        }
        assertArrayEquals(taken.toByteArray(), given.toByteArray(), "seed " + seed);
        assertTrue(space.takeMemory(MEMORY_BYTES) && space.takeDisk(DISK_BYTES));
        assertFalse(space.takeMemory(1) || space.takeDisk(1));
    }

    @Test
    void aSpoolNeverTakesTheLastOfTheDisk(@TempDir Path folder) {
        DiskShare share = DiskShare.ANSWER_SPOOLS;
        long[] freeBytes = {share.keepFreeBytes()};
        try (var spool =
                new ByteSpool(new SpoolSpace(folder, 0, new DiskBudget(1L << 40, () -> freeBytes[0]), share))) {
            assertFalse(spool.offer(new byte[ByteSpool.PIECE_BYTES]));
            freeBytes[0] += 1 << 20;
            assertTrue(spool.offer(new byte[ByteSpool.PIECE_BYTES]));
        }
    }

    @Test
    void aSpoolThatHasGivenWayFailsAndDoesNotEndShort(@TempDir Path folder) {
        SpoolSpace space = Spaces.of(folder, 0, DISK_BYTES);
        try (var spool = new ByteSpool(space)) {
            assertTrue(spool.offer(new byte[ByteSpool.PIECE_BYTES]));
            assertTrue(space.giveWay());
            assertFalse(space.giveWay());
            assertThrows(IOException.class, spool::poll);
        }
    }

    @Test
    void aFlippedBitInASpoolsFileFailsAndIsNeverGivenOut(@TempDir Path folder) throws IOException {
        for (int offset : new int[] {100, 45_000}) {
            try (var spool = new ByteSpool(Spaces.of(folder, 0, DISK_BYTES))) {
                assertTrue(spool.offer(new byte[25_000]) && spool.offer(new byte[25_000]));
                OpenFiles.flipBit(folder, offset);
                assertThrows(IOException.class, () -> {
                    while (spool.poll() instanceof byte[] piece) {
                        assertArrayEquals(new byte[piece.length], piece);
                    }
                });
            }
        }
    }
}
