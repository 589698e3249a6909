package tideline.server.api.records;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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
        assertEquals(List.of(), kept.knownUnder(keyHash));

        disk.stopRefusingReads();

        assertEquals(idempotencyRecords, kept.under(keyHash));
    }

    @Test
    void afterARestartInTheProcessTheKeysReachBackOnlyToTheLastThatGaveWay() {
        List<IdempotencyRecord> tooMany = IntStream.rangeClosed(1, 12_000)
                .mapToObj(
                        tick -> IdempotencyRecord.of(RequestIdentity.hashOfKey("k" + tick), List.of(new Tag(1, tick))))
                .toList();
        var disk = new MemoryDisk();
        IdempotencyRecordFile.restore(disk, tooMany);
        long nowNanos = System.nanoTime();
        var before = new KeyAges(
                "disk",
                nowNanos - Duration.ofHours(9).toNanos(),
                Map.of(tooMany.getLast(), nowNanos - Duration.ofHours(2).toNanos()));

        var kept = new KeptIdempotencyRecords(new IdempotencyRecordFile(disk, _ -> true), before);

        assertEquals(2, Duration.ofMillis(kept.reachMillis()).toHours());
    }
}
