package tideline.store.rocks;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.bytes.MalformedException;
import tideline.record.entry.EntrySource;
import tideline.testkit.OpenFiles;

class SpillFileTest {
    @Test
    void aFlippedBitIsNoticedWhereverTheReadBegins(@TempDir Path folder) throws IOException {
        byte[] bytes = new byte[300_000];
        new Random(1).nextBytes(bytes);
        try (SpillFile spill = new SpillFile(folder.resolve("spill"))) {
            EntrySource before = spill.append(bytes, 7, 1_000);
            EntrySource region = spill.append(bytes, 0, bytes.length);
            assertArrayEquals(bytes, region.toBytes());
            assertEquals(bytes[199_999], region.from(199_999).get());

            OpenFiles.flipBit(folder, 1_000 + 200_000);

            assertThrows(MalformedException.class, region::toBytes);
            assertThrows(MalformedException.class, () -> region.from(199_999));
            assertArrayEquals(Arrays.copyOfRange(bytes, 7, 1_007), before.toBytes());
        }
    }
}
