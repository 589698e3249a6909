package tideline.server.api.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.LimitExceededException;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.json.DiskIdHeader;
import tideline.server.api.json.KeysKeptHeader;
import tideline.server.http.Problem;
import tideline.server.http.Request;
import tideline.server.http.Response;
import tideline.sync.commit.IdempotencyRecord;
import tideline.sync.commit.IdempotencyRecordFile;
import tideline.sync.idempotency.RetryWindow;

/**
 * Gives a request that comes again, with the same {@code Idempotency-Key} and the same edits, the tags that it got the
 * first time. A browser resends a request, unseen, when its connection is reset. The copy would be a second write, or
 * would fail its own condition.
 *
 * <p>Keys outlive a restart, in the {@link IdempotencyRecordFile}, but the oldest give way. So a refusal says how far back they
 * surely reach, and a client that first sent its request before then knows that it may have been saved.
 *
 * <p>A disk that may lack keys refuses an unknown one during its {@link RetryWindow}, unless the request names this disk.
 * A client does so only if the keys reach back to its first attempt. A header that said "first attempt" would not do, since
 * a browser or a proxy resends it unchanged.
 *
 * <p>A client whose retry may come days later, or reach another replica, sends a {@link KeyMark} from before its first
 * attempt. An unknown key is then refused by any disk but the one that has kept every key since that mark. Thread-safe.
 */
public final class RepeatedWrites {
    private static final String KEY_HEADER = "Idempotency-Key";

    interface Saving {
        /** @param identity of the request and its copies, or null if it has no key */
        List<Tag> run(@Nullable String identity) throws IOException;
    }

    public interface Serving {
        Response run() throws IOException;
    }

    /** What has become of the requests with one key. */
    public sealed interface Fate {
        record Saved(List<Tag> tags) implements Fate {}

        record Unsaved() implements Fate {}

        record UnderWay() implements Fate {}

        record Unknown() implements Fate {}
    }

    private final BlockingReplica replica;
    private final Map<String, CompletableFuture<Boolean>> underWay = new ConcurrentHashMap<>();
    private final KeptIdempotencyRecords idempotencyRecords;
    private final EarlierIdempotencyRecords earlier;
    private final EarlierAttempts earlierAttempts;

    /** How many requests that are being served have each hash of a key. */
    private final Map<String, Integer> uses = new ConcurrentHashMap<>();

    /** The keys that were surely new as their only request began. A long upload may outlast its mark. */
    private final Set<String> newAtStart = ConcurrentHashMap.newKeySet();

    /** The disk that this process's last run had too, if any. Its window is older than this run. */
    private final @Nullable String inheritedDiskId;

    /** @param before null unless the replica has started again inside its process */
    public RepeatedWrites(BlockingReplica replica, @Nullable KeyAges before) {
        this.replica = replica;
        if (before != null && before.diskId().equals(replica.diskId())) {
            inheritedDiskId = before.diskId();
            idempotencyRecords = new KeptIdempotencyRecords(replica.idempotencyRecords(), before);
        } else {
            inheritedDiskId = null;
            idempotencyRecords = new KeptIdempotencyRecords(
                    replica.idempotencyRecords(),
                    replica.retryWindow().map(RetryWindow.Open::ageMillis).orElse(0L));
        }
        earlier = new EarlierIdempotencyRecords(replica.storage());
        earlierAttempts = new EarlierAttempts(
                replica.storage().lineage(), replica.storage().outbox());
    }

    /** An empty one is none, or else all who send such a one would share it. */
    public static @Nullable String keyOf(Request request) {
        return request.header(KEY_HEADER) instanceof String key && !key.isBlank() ? key : null;
    }

    /**
     * Serves any request. A copy may be refused before its edits are known, for its token or for a stalled body. If its
     * key has been seen, such a refusal vouches for no time at all.
     */
    public Response attend(@Nullable String key, Serving serving) throws IOException {
        if (key == null) {
            return serving.run();
        }
        String keyHash = RequestIdentity.hashOfKey(key);
        uses.merge(keyHash, 1, Integer::sum);
        newAtStart.remove(keyHash);
        try {
            return serving.run();
        } catch (Problem refusal) {
            throw withReach(refusal, keyHash);
        } catch (LimitExceededException exceeded) {
            throw withReach(Problem.over(exceeded.limit()), keyHash);
        } finally {
            newAtStart.remove(keyHash);
            uses.computeIfPresent(keyHash, (_, count) -> count == 1 ? null : count - 1);
        }
    }

    /** For an upload that is being served, before its body is read. */
    void checkMarkEarly(Request request) {
        if (keyOf(request) instanceof String key && request.header(KeyMark.HEADER) instanceof String mark) {
            String keyHash = RequestIdentity.hashOfKey(key);
            newAtStart.add(keyHash);
            if (hasBeenSeen(keyHash) || !hasAllKeysSince(KeyMark.parse(mark))) {
                newAtStart.remove(keyHash);
            }
        }
    }

    /** Once no request is being served. */
    public KeyAges ages() {
        return idempotencyRecords.ages(replica.diskId(), reachMillis());
    }

    public KeyMark mark() {
        return new KeyMark(replica.diskId(), idempotencyRecords.newest());
    }

    /** @param mark from before the key was first sent */
    public Fate fateOf(String key, KeyMark mark) {
        String keyHash = RequestIdentity.hashOfKey(key);
        if (uses.containsKey(keyHash)) {
            return new Fate.UnderWay();
        }
        List<IdempotencyRecord> attempts = recordsUnder(keyHash);
        try {
            if (!attempts.isEmpty() && savedAmong(attempts) instanceof List<Tag> tags) {
                return new Fate.Saved(tags);
            }
        } catch (Problem _) {
            return new Fate.Unknown();
        }
        return hasAllKeysSince(mark) ? new Fate.Unsaved() : new Fate.Unknown();
    }

    private boolean hasAllKeysSince(KeyMark mark) {
        return mark.diskId().equals(replica.diskId()) && idempotencyRecords.hasAllAfter(mark.newest());
    }

    private List<IdempotencyRecord> recordsUnder(String keyHash) {
        List<IdempotencyRecord> found = new ArrayList<>(idempotencyRecords.under(keyHash));
        found.addAll(replica.returnedIdempotencyRecords().startingWith(keyHash));
        return found;
    }

    /** For a request that is being served: whether another may have had its key. */
    boolean mayBeCopy(Request request) {
        return keyOf(request) instanceof String key
                && (hasBeenSeen(RequestIdentity.hashOfKey(key))
                        || replica.retryWindow().isPresent());
    }

    /** @param edits not empty */
    List<Tag> saveOnce(Call call, List<Edit> edits, Saving saving) throws IOException {
        String key = keyOf(call.request());
        if (key == null) {
            return saving.run(null);
        }
        String keyHash = RequestIdentity.hashOfKey(key);
        String identity = RequestIdentity.byMeaning(keyHash, edits);
        var over = new CompletableFuture<Boolean>();
        while (underWay.putIfAbsent(identity, over) instanceof CompletableFuture<Boolean> twin) {
            twin.join();
        }
        try {
            // It comes first, since it closes when idempotency records that could not be read are back.
            Optional<RetryWindow.Open> window = replica.retryWindow();
            List<IdempotencyRecord> underKey = recordsUnder(keyHash);
            List<IdempotencyRecord> attempts = new ArrayList<>(earlier.matching(keyHash, edits, underKey));
            underKey.stream()
                    .filter(idempotencyRecord -> idempotencyRecord.key().equals(identity))
                    .forEach(attempts::add);
            if (!attempts.isEmpty() && savedAmong(attempts) instanceof List<Tag> saved) {
                return saved;
            }
            if (call.request().header(KeyMark.HEADER) instanceof String mark) {
                requireNewSince(KeyMark.parse(mark), keyHash);
            } else {
                window.ifPresent(open -> requireNewKey(call, open));
            }
            List<Tag> tags = saving.run(identity);
            if (!tags.isEmpty()) {
                idempotencyRecords.add(IdempotencyRecord.of(identity, tags));
            }
            return tags;
        } finally {
            underWay.remove(identity);
            over.complete(true);
        }
    }

    private void requireNewSince(KeyMark mark, String keyHash) {
        if (!newAtStart.contains(keyHash) && !hasAllKeysSince(mark)) {
            throw Problem.unavailable("Nothing was saved now, because this replica lacks some of the keys since that "
                    + KeyMark.HEADER + ", and cannot tell whether the request was saved before.");
        }
    }

    private static void requireNewKey(Call call, RetryWindow.Open window) {
        String named = call.request().header(DiskIdHeader.NAME);
        if (named == null ? !call.allowsPartial() : !named.equals(window.diskId())) {
            throw Problem.unavailable(
                            "This replica's disk is new, restored or damaged, so it cannot tell whether it had"
                                    + " saved a request with this Idempotency-Key before, and has saved nothing now. If you"
                                    + " first sent the key less than " + KeysKeptHeader.NAME
                                    + " ago, send it again with this"
                                    + " answer's " + DiskIdHeader.NAME
                                    + " header. Otherwise try again once the replica is"
                                    + " current, or read the record and write under a new key.")
                    .withHeader(DiskIdHeader.NAME, window.diskId());
        }
    }

    private @Nullable List<Tag> savedAmong(List<IdempotencyRecord> attempts) {
        // This comes first, since writes that were missing are logged before it changes.
        boolean mayRegainWrites = replica.mayRegainWrites();
        ClockMap logged = replica.storage().log().extent().newest();
        return earlierAttempts.savedAmong(
                attempts, logged.union(replica.storage().store().applied()), mayRegainWrites);
    }

    private boolean hasBeenSeen(String keyHash) {
        return uses.getOrDefault(keyHash, 0) > 1
                || idempotencyRecords.has(keyHash)
                || !replica.returnedIdempotencyRecords().startingWith(keyHash).isEmpty();
    }

    private Problem withReach(Problem refusal, String keyHash) {
        // A request that has come as far as the window is known not to be the copy of one that this disk has saved.
        boolean vouches = !hasBeenSeen(keyHash) || refusal.headers().containsKey(DiskIdHeader.NAME);
        Problem told = vouches || refusal.status() < 500
                ? refusal
                : new Problem(
                        refusal.status(),
                        refusal.detail() + " An earlier request with this " + KEY_HEADER + " may have been saved.",
                        refusal.headers());
        return told.withHeader(KeysKeptHeader.NAME, Long.toString(vouches ? reachMillis() : 0));
    }

    private long reachMillis() {
        long windowMillis = replica.retryWindow()
                .filter(open -> !open.diskId().equals(inheritedDiskId))
                .map(RetryWindow.Open::ageMillis)
                .orElse(Long.MAX_VALUE);
        return Math.min(windowMillis, idempotencyRecords.reachMillis());
    }
}
