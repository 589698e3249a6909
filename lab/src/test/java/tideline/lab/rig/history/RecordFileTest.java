package tideline.lab.rig.history;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.lab.fleet.Fingerprint;
import tideline.lab.rig.scenario.Action;

class RecordFileTest {
    private static final List<Entry> ENTRIES = List.of(
            new Entry.Joined("host-0", -5, new Entry.Run("test", "trains 1\n", 1, 2, 3), "a machine"),
            new Entry.Did("train-1", 1, 2, Action.KILL),
            new Entry.Glanced("train-1", 3, 4, "current", List.of(-1L, 2L)),
            new Entry.Scanned("train-1", 5, 6, "depot-1", Probes.parse("0-3,7-7"), true),
            new Entry.Scanned("train-1", 7, 8, "depot-1", Probes.NONE, false),
            new Entry.Sampled(
                    "train-1",
                    9,
                    10,
                    new Entry.Footprint(1, 2, 3),
                    new Entry.Served(4, 2, 5, 6),
                    new Entry.Outbox(3, 1),
                    new Entry.Received(7, 8, 9, 10),
                    Map.of("depot-1", 1L),
                    Map.of()),
            new Entry.Settled("train-1", 11, new Fingerprint("ab", 1, 2)));

    @Test
    void entriesCanBeReadBackBothBeforeAndAfterTheRecordIsFinished(@TempDir Path folder) throws IOException {
        try (RecordFile record = new RecordFile(folder, "host-0")) {
            ENTRIES.forEach(record::add);
            assertEquals(ENTRIES, RecordFile.read(folder.resolve("host-0" + RecordFile.SUFFIX)));
        }
        assertEquals(ENTRIES, RecordFile.read(folder.resolve("host-0" + RecordFile.FINISHED_SUFFIX)));
    }
}
