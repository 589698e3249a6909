package tideline.server.api.records;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import tideline.clock.CausalContext;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Op;
import tideline.record.Write;
import tideline.server.api.rules.EntryPlaces;
import tideline.server.http.Problem;
import tideline.sync.commit.IdempotencyRecord;
import tideline.sync.fork.TickSpan;
import tideline.sync.host.Storage;

/**
 * Makes up for what an idempotency record from before an upgrade does not say, by reading the writes that it names. Release 0.4.0
 * hashed the JSON as it was spelled, and 0.5.0 kept neither the key's user nor the places of history's entries. Thread-safe.
 */
final class EarlierIdempotencyRecords {
    /** @param hash of the writes, as {@link RequestIdentity#byMeaning} gives it */
    record Written(String hash, String owner, EntryPlaces entries) {}

    private final Storage storage;

    /** So that a client which uses one key for everything does not have the log read at every request. */
    private final Map<IdempotencyRecord, Optional<Written>> known = new ConcurrentHashMap<>();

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
                        .map(edit -> new Edit(edit.op(), edit.merge(), edit.key(), edit.fields(), List.of())
                                .withAuthor(edit.author()))
                        .toList());
        return earlier.stream()
                .filter(idempotencyRecord -> idempotencyRecord.key().equals(spelling)
                        || writtenBy(idempotencyRecord)
                                .filter(written -> written.hash().equals(writes))
                                .isPresent())
                .toList();
    }

    /** For the retry of a request with these edits. Counting is enough, unless only some of them had entries. */
    EntryPlaces entriesOf(IdempotencyRecord idempotencyRecord, List<Edit> edits) {
        int entries = idempotencyRecord.tags().size() - edits.size();
        if (entries == edits.size() && edits.getFirst().salvaged() == null) {
            return EntryPlaces.ALL;
        }
        // One edit may stand for several, of which its answer has only the last tag.
        if (entries <= 0 || edits.size() == 1 || edits.getFirst().salvaged() != null) {
            return EntryPlaces.NONE;
        }
        return writtenBy(idempotencyRecord)
                .map(Written::entries)
                .orElseThrow(() -> new Problem(
                        500,
                        "This batch was saved before the replica was upgraded, but its tags are no longer known."
                                + " Read its records."));
    }

    /** Empty if the log no longer has them all. */
    Optional<Written> writtenBy(IdempotencyRecord idempotencyRecord) {
        // The writes of a replica that is restoring may yet come back.
        boolean isLogged = new CausalContext(
                        storage.lineage(), storage.log().extent().newest())
                .covers(idempotencyRecord.lastTag());
        return isLogged ? known.computeIfAbsent(idempotencyRecord, this::read) : read(idempotencyRecord);
    }

    private Optional<Written> read(IdempotencyRecord idempotencyRecord) {
        List<Edit> edits = new ArrayList<>();
        var withEntries = new BitSet();
        for (IdempotencyRecord.Run run : idempotencyRecord.runs()) {
            var span = new TickSpan(idempotencyRecord.clock(), run.first() - 1, run.last());
            List<Write> writes = storage.lineage().knows(idempotencyRecord.clock())
                    ? span.readFirst(storage, Integer.MAX_VALUE, Long.MAX_VALUE)
                    : List.of();
            if (!span.after(span.afterTick() + writes.size()).isEmpty()) {
                return Optional.empty();
            }
            for (Write write : writes) {
                if (write.op() == Op.PUT && write.key().collection().equals(Key.HISTORY)) {
                    withEntries.set(edits.size());
                } else {
                    edits.add(new Edit(write.op(), write.merge(), write.key(), write.fields(), List.of())
                            .withAuthor(write.author()));
                }
            }
        }
        return edits.stream()
                .findFirst()
                .map(first -> new Written(
                        RequestIdentity.byMeaning(RequestIdentity.keyHashIn(idempotencyRecord.key()), edits),
                        RequestIdentity.ownerFor(first.author()),
                        EntryPlaces.of(edits.size(), withEntries::get)));
    }
}
