package tideline.server.api.records;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.LimitExceededException;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.json.DiskIdHeader;
import tideline.server.api.json.KeysKeptHeader;
import tideline.server.api.records.KeyUses.Use;
import tideline.server.api.rules.EntryPlaces;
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

    /** @param tags all of the commit's, with those of the history */
    record Commit(List<Tag> tags, EntryPlaces entries) {
        List<Tag> ownTags() {
            return entries.ownTags(tags);
        }
    }

    interface Saving {
        /** @param identity gives the text for the request's idempotency record, or null if it has no key */
        Commit run(Function<EntryPlaces, @Nullable String> identity) throws IOException;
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
    private final KeyUses uses = new KeyUses();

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
    static @Nullable String keyOf(Request request) {
        return request.header(KEY_HEADER) instanceof String key && !key.isBlank() ? key : null;
    }

    /**
     * Serves any request. A copy may be refused before its edits are known, for its token or for a stalled body. If its
     * key has been seen, such a refusal vouches for no time at all.
     */
    public Response attend(Request request, Serving serving) throws IOException {
        if (!(keyOf(request) instanceof String key)) {
            return serving.run();
        }
        try (Use use = uses.begin(RequestIdentity.hashOfKey(key), request)) {
            try {
                return serving.run();
            } catch (Problem refusal) {
                throw withReach(refusal, use);
            } catch (LimitExceededException exceeded) {
                throw withReach(Problem.over(exceeded.limit()), use);
            }
        }
    }

    /** For a request that is being served, once its token has been accepted. Others' keys then mean nothing for it. */
    public void noteCaller(Call call) {
        if (uses.find(call.request()) instanceof Use use) {
            uses.noteOwner(use, ownerOf(call));
        }
    }

    private static String ownerOf(Call call) {
        return RequestIdentity.ownerFor(call.authorisation().caller().user());
    }

    /** For an upload that is being served, before its body is read. */
    void checkMarkEarly(Request request) {
        if (uses.find(request) instanceof Use use && request.header(KeyMark.HEADER) instanceof String mark) {
            use.isNew = true;
            if (hasBeenSeen(use) || !hasAllKeysSince(KeyMark.parse(mark))) {
                use.isNew = false;
            }
        }
    }

    /**
     * Likewise: refuses a key that {@link #saveOnce} would refuse whatever the body, which may be readable only once. A client
     * that is sending already may see no answer until it has finished, and the refusal's reach would by then be too old.
     */
    void checkWindowEarly(Call call) {
        Optional<RetryWindow.Open> window = replica.retryWindow();
        if (window.isPresent()
                && call.request().awaitsInvitation()
                && uses.find(call.request()) instanceof Use use
                && call.request().header(KeyMark.HEADER) == null
                && !hasBeenSeen(use)) {
            requireNewKey(call, window.get());
        }
    }

    /** Once no request is being served. */
    public KeyAges ages() {
        return idempotencyRecords.ages(replica.diskId(), reachMillis());
    }

    public KeyMark mark() {
        return new KeyMark(replica.diskId(), idempotencyRecords.newest());
    }

    /**
     * For one of the caller's own keys.
     *
     * @param mark from before the key was first sent
     */
    public Fate fateOf(String key, KeyMark mark, Call call) {
        String keyHash = RequestIdentity.hashOfKey(key);
        String owner = ownerOf(call);
        if (uses.of(keyHash, owner).findAny().isPresent()) {
            return new Fate.UnderWay();
        }
        List<IdempotencyRecord> attempts = recordsUnder(keyHash).stream()
                .filter(attempt -> mayBeOf(owner, attempt))
                .filter(attempt -> isInFull(attempt)
                        || earlier.writtenBy(attempt)
                                .map(written -> written.owner().equals(owner))
                                .orElse(true))
                .toList();
        try {
            if (!attempts.isEmpty() && savedAmong(attempts) instanceof EarlierAttempts.Saved(var attempt, var tags)) {
                Optional<EntryPlaces> entries = isInFull(attempt)
                        ? Optional.of(RequestIdentity.entriesIn(attempt.key()))
                        : earlier.writtenBy(attempt).map(EarlierIdempotencyRecords.Written::entries);
                return entries.isPresent() ? new Fate.Saved(entries.get().ownTags(tags)) : new Fate.Unknown();
            }
        } catch (Problem _) {
            return new Fate.Unknown();
        }
        return hasAllKeysSince(mark) ? new Fate.Unsaved() : new Fate.Unknown();
    }

    private static boolean isInFull(IdempotencyRecord attempt) {
        return RequestIdentity.ownerIn(attempt.key()) != null;
    }

    /** @param owner null for anybody */
    private static boolean mayBeOf(@Nullable String owner, IdempotencyRecord attempt) {
        return owner == null || !isInFull(attempt) || owner.equals(RequestIdentity.ownerIn(attempt.key()));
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
        return uses.find(request) instanceof Use use
                && (hasBeenSeen(use) || replica.retryWindow().isPresent());
    }

    /**
     * Returns the tags of the request's own edits.
     *
     * @param edits not empty
     */
    List<Tag> saveOnce(Call call, List<Edit> edits, Saving saving) throws IOException {
        if (!(uses.find(call.request()) instanceof Use use)) {
            return saving.run(_ -> null).ownTags();
        }
        String keyHash = use.keyHash;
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
                    .filter(idempotencyRecord -> idempotencyRecord.key().startsWith(identity))
                    .forEach(attempts::add);
            if (!attempts.isEmpty() && savedAmong(attempts) instanceof EarlierAttempts.Saved(var attempt, var tags)) {
                return (isInFull(attempt)
                                ? RequestIdentity.entriesIn(attempt.key())
                                : earlier.entriesOf(attempt, edits))
                        .ownTags(tags);
            }
            if (call.request().header(KeyMark.HEADER) instanceof String mark) {
                requireNewSince(KeyMark.parse(mark), use);
            } else {
                window.ifPresent(open -> requireNewKey(call, open));
            }
            String owner = ownerOf(call);
            Commit commit = saving.run(entries -> RequestIdentity.inFull(identity, owner, entries));
            if (!commit.tags().isEmpty()) {
                idempotencyRecords.add(
                        IdempotencyRecord.of(RequestIdentity.inFull(identity, owner, commit.entries()), commit.tags()));
            }
            return commit.ownTags();
        } finally {
            underWay.remove(identity);
            over.complete(true);
        }
    }

    private void requireNewSince(KeyMark mark, Use use) {
        if (!use.isNew && !hasAllKeysSince(mark)) {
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

    private EarlierAttempts.@Nullable Saved savedAmong(List<IdempotencyRecord> attempts) {
        // This comes first, since writes that were missing are logged before it changes.
        boolean mayRegainWrites = replica.mayRegainWrites();
        ClockMap logged = replica.storage().log().extent().newest();
        return earlierAttempts.savedAmong(
                attempts, logged.union(replica.storage().store().applied()), mayRegainWrites);
    }

    private boolean hasBeenSeen(Use use) {
        return use.hasCopy()
                || Stream.concat(
                                idempotencyRecords.knownUnder(use.keyHash).stream(),
                                replica.returnedIdempotencyRecords().startingWith(use.keyHash).stream())
                        .anyMatch(attempt -> mayBeOf(use.owner, attempt));
    }

    private Problem withReach(Problem refusal, Use use) {
        // A request that has come as far as the window is known not to be the copy of one that this disk has saved.
        boolean vouches = !hasBeenSeen(use) || refusal.headers().containsKey(DiskIdHeader.NAME);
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
