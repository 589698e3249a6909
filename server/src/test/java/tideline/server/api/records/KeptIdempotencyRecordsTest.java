package tideline.server.api.records;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.clock.Tag;
import tideline.sync.commit.IdempotencyRecord;
import tideline.sync.commit.IdempotencyRecordFile;
import tideline.testkit.MemoryDisk;

class KeptIdempotencyRecordsTest {
    @Test
    void aIdempotencyRecordThatWasUnreadableAtTheStartIsFoundOnceTheErrorPasses() {
        String keyHash = RequestIdentity.hashOfKey("k");
        var idempotencyRecords = List.of(IdempotencyRecord.of(keyHash, List.of(new Tag(1, 1))));
        var disk = new MemoryDisk();
        disk.sectorBytes(256);
        IdempotencyRecordFile.restore(disk, idempotencyRecords);
        disk.list().forEach(name -> disk.refuseReadsAt(name, 0));
        var kept = new KeptIdempotencyRecords(new IdempotencyRecordFile(disk, _ -> true), 0);
        assertFalse(kept.has(keyHash));

        disk.stopRefusingReads();

        assertEquals(idempotencyRecords, kept.under(keyHash));
    }
}
