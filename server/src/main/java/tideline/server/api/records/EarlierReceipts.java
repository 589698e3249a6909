package tideline.server.api.records;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tideline.clock.CausalContext;
import tideline.record.Edit;
import tideline.record.Write;
import tideline.sync.commit.Receipt;
import tideline.sync.commit.TickSpan;
import tideline.sync.host.Storage;

/**
 * Recognises the retry of a request that was saved before an upgrade. Its receipt has a hash of the JSON as it was
 * spelled, so a retry in another spelling is compared with the writes that the receipt names. Thread-safe.
 */
final class EarlierReceipts {
    private final Storage storage;

    /** So that a client which uses one key for everything does not have the log read at every request. */
    private final Map<Receipt, String> hashesOfWrites = new ConcurrentHashMap<>();

    EarlierReceipts(Storage storage) {
        this.storage = storage;
    }

    /** @param underKey all the receipts with this hash of a key */
    List<Receipt> matching(String keyHash, List<Edit> edits, List<Receipt> underKey) {
        List<Receipt> earlier = underKey.stream()
                .filter(receipt -> RequestIdentity.isBySpelling(receipt.key()))
                .toList();
        if (earlier.isEmpty()) {
            return earlier;
        }
        String spelling = RequestIdentity.bySpelling(keyHash, edits);
        // A write does not say what its condition was, or which tags it named.
        String writes = RequestIdentity.byMeaning(
                keyHash,
                edits.stream()
                        .map(edit -> new Edit(edit.op(), edit.merge(), edit.key(), edit.fields(), List.of()))
                        .toList());
        return earlier.stream()
                .filter(receipt -> receipt.key().equals(spelling) || writes.equals(hashOfWrites(receipt)))
                .toList();
    }

    private String hashOfWrites(Receipt receipt) {
        // The writes of a replica that is restoring may yet come back.
        boolean isLogged =
                new CausalContext(storage.lineage(), storage.log().extent().newest()).covers(receipt.lastTag());
        return isLogged ? hashesOfWrites.computeIfAbsent(receipt, this::readAndHash) : readAndHash(receipt);
    }

    /** Empty if the log no longer has them all. */
    private String readAndHash(Receipt receipt) {
        List<Edit> edits = new ArrayList<>();
        for (Receipt.Run run : receipt.runs()) {
            var span = new TickSpan(receipt.clock(), run.first() - 1, run.last());
            List<Write> writes = storage.lineage().knows(receipt.clock())
                    ? span.readFirst(storage, Integer.MAX_VALUE, Long.MAX_VALUE)
                    : List.of();
            if (!span.after(span.afterTick() + writes.size()).isEmpty()) {
                return "";
            }
            writes.forEach(
                    write -> edits.add(new Edit(write.op(), write.merge(), write.key(), write.fields(), List.of())));
        }
        return RequestIdentity.byMeaning(RequestIdentity.keyHashIn(receipt.key()), edits);
    }
}
