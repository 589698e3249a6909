package tideline.server.api.records;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tideline.clock.CausalContext;
import tideline.record.Edit;
import tideline.record.Write;
import tideline.sync.commit.IdempotencyRecord;
import tideline.sync.fork.TickSpan;
import tideline.sync.host.Storage;

/**
 * Recognises the retry of a request that was saved before an upgrade. Its idempotency record has a hash of the JSON as it was
 * spelled, so a retry in another spelling is compared with the writes that the idempotency record names. Thread-safe.
 */
final class EarlierIdempotencyRecords {
    private final Storage storage;

    /** So that a client which uses one key for everything does not have the log read at every request. */
    private final Map<IdempotencyRecord, String> hashesOfWrites = new ConcurrentHashMap<>();

    EarlierIdempotencyRecords(Storage storage) {
        this.storage = storage;
    }

    /** @param underKey all the idempotency records with this hash of a key */
    List<IdempotencyRecord> matching(String keyHash, List<Edit> edits, List<IdempotencyRecord> underKey) {
        List<IdempotencyRecord> earlier = underKey.stream()
                .filter(idempotencyRecord -> RequestIdentity.isBySpelling(idempotencyRecord.key()))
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
                .filter(idempotencyRecord ->
                        idempotencyRecord.key().equals(spelling) || writes.equals(hashOfWrites(idempotencyRecord)))
                .toList();
    }

    private String hashOfWrites(IdempotencyRecord idempotencyRecord) {
        // The writes of a replica that is restoring may yet come back.
        boolean isLogged = new CausalContext(
                        storage.lineage(), storage.log().extent().newest())
                .covers(idempotencyRecord.lastTag());
        return isLogged
                ? hashesOfWrites.computeIfAbsent(idempotencyRecord, this::readAndHash)
                : readAndHash(idempotencyRecord);
    }

    /** Empty if the log no longer has them all. */
    private String readAndHash(IdempotencyRecord idempotencyRecord) {
        List<Edit> edits = new ArrayList<>();
        for (IdempotencyRecord.Run run : idempotencyRecord.runs()) {
            var span = new TickSpan(idempotencyRecord.clock(), run.first() - 1, run.last());
            List<Write> writes = storage.lineage().knows(idempotencyRecord.clock())
                    ? span.readFirst(storage, Integer.MAX_VALUE, Long.MAX_VALUE)
                    : List.of();
            if (!span.after(span.afterTick() + writes.size()).isEmpty()) {
                return "";
            }
            writes.forEach(
                    write -> edits.add(new Edit(write.op(), write.merge(), write.key(), write.fields(), List.of())));
        }
        return RequestIdentity.byMeaning(RequestIdentity.keyHashIn(idempotencyRecord.key()), edits);
    }
}
