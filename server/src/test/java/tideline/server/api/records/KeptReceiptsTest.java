package tideline.server.api.records;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.clock.Tag;
import tideline.sync.commit.Receipt;
import tideline.sync.commit.ReceiptFile;
import tideline.testkit.MemoryDisk;

class KeptReceiptsTest {
    @Test
    void aReceiptThatWasUnreadableAtTheStartIsFoundOnceTheErrorPasses() {
        String keyHash = RequestIdentity.hashOfKey("k");
        var receipts = List.of(Receipt.of(keyHash, List.of(new Tag(1, 1))));
        var disk = new MemoryDisk();
        disk.sectorBytes(256);
        ReceiptFile.restore(disk, receipts);
        disk.list().forEach(name -> disk.refuseReadsAt(name, 0));
        var kept = new KeptReceipts(new ReceiptFile(disk, _ -> true), 0);
        assertFalse(kept.has(keyHash));

        disk.stopRefusingReads();

        assertEquals(receipts, kept.under(keyHash));
    }
}
