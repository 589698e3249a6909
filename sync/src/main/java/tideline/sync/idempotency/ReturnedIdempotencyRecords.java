package tideline.sync.idempotency;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import tideline.sync.commit.IdempotencyRecord;
import tideline.sync.commit.IdempotencyRecordFile;
import tideline.sync.host.Environment;

/** This replica's own idempotency records, as far as peers have given them back. The public methods are for any thread. */
public final class ReturnedIdempotencyRecords {
    private final Environment env;
    private final BooleanSupplier mayLackAny;
    private final CopySaver saver;
    private final CopyFile file;
    private final Set<String> answered = new HashSet<>();

    private long questionId;
    private List<IdempotencyRecordCopy> copies;
    private boolean areWanted;
    private volatile SortedMap<String, List<IdempotencyRecord>> byKey;

    ReturnedIdempotencyRecords(Environment env, CopySaver saver, BooleanSupplier mayLackAny) {
        this.env = env;
        this.mayLackAny = mayLackAny;
        this.saver = saver;
        file = new CopyFile(env.storage().disk(), IdempotencyRecordFile.RETURNED);
        copies = file.read();
        byKey = indexOf(copies);
    }

    public List<IdempotencyRecord> startingWith(String keyPrefix) {
        return byKey.subMap(keyPrefix, keyPrefix + Character.MAX_VALUE).values().stream()
                .flatMap(List::stream)
                .toList();
    }

    /** From now on each peer is asked until it has answered, even if restoring has ended by then. */
    void want() {
        areWanted = true;
    }

    boolean areWantedFrom(String peer) {
        areWanted = areWanted || mayLackAny.getAsBoolean();
        return areWanted && !answered.contains(peer);
    }

    long questionId() {
        questionId = questionId == 0 ? IdempotencyRecordSearches.newId(env) : questionId;
        return questionId;
    }

    void noteQuestionLost() {
        // The depots beyond that peer would not answer the same question twice.
        questionId = 0;
    }

    void noteAnswered(String peer) {
        answered.add(peer);
    }

    void add(List<IdempotencyRecordCopy> returned) {
        Set<IdempotencyRecordCopy> known = new HashSet<>(copies);
        List<IdempotencyRecordCopy> news = returned.stream().filter(known::add).toList();
        if (!news.isEmpty()) {
            copies = IdempotencyRecordCopy.latestOf(
                    Stream.concat(copies.stream(), news.stream()).toList());
            byKey = indexOf(copies);
            saver.add(file, news, () -> true, () -> {});
        }
    }

    private static SortedMap<String, List<IdempotencyRecord>> indexOf(List<IdempotencyRecordCopy> copies) {
        return copies.stream()
                .map(IdempotencyRecordCopy::idempotencyRecord)
                .collect(groupingBy(IdempotencyRecord::key, TreeMap::new, toList()));
    }
}
