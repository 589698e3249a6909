package tideline.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.LimitExceededException;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Precondition;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.json.KeysKeptHeader;
import tideline.server.http.Problem;
import tideline.server.http.Request;
import tideline.server.http.Response;
import tideline.sync.commit.Receipt;
import tideline.sync.commit.ReceiptFile;
import tideline.sync.model.ReplicaState;

/**
 * Gives a request that comes again, with the same {@code Idempotency-Key} and the same edits, the tags that it got the
 * first time. A browser resends a request, unseen, when its connection is reset. The copy would be a second write, or
 * would fail its own condition.
 *
 * <p>Keys outlive a restart, in the {@link ReceiptFile}, but the oldest give way. So a refusal says how far back they
 * surely reach, and a client that first sent its request before then knows that it may have been saved. Thread-safe.
 */
public final class RepeatedWrites {
    private static final String KEY_HEADER = "Idempotency-Key";

    private static final int MAX_BYTES = 4 << 20;
    private static final int BYTES_PER_KEY = 360;

    private static final int BYTES_PER_RUN = 40;
    private static final int KEY_HASH_CHARS = 16;

    interface Saving {
        /** @param identity of the request and its copies, or null if it has no key */
        List<Tag> run(@Nullable String identity) throws IOException;
    }

    public interface Serving {
        Response run() throws IOException;
    }

    private record Kept(Receipt receipt, long savedNanos) {
        int heapBytes() {
            return BYTES_PER_KEY + BYTES_PER_RUN * receipt.runs().size();
        }
    }

    private final BlockingReplica replica;
    private final Map<String, CompletableFuture<Boolean>> underWay = new ConcurrentHashMap<>();
    private final SequencedMap<String, Kept> receipts = new LinkedHashMap<>();

    /** How many receipts, and requests that are being served, have each hash of a key. */
    private final Map<String, Integer> uses = new ConcurrentHashMap<>();

    private int heapBytes;
    private volatile long keptSinceNanos = System.nanoTime();

    public RepeatedWrites(BlockingReplica replica) {
        this.replica = replica;
        ReceiptFile.read(replica.storage().disk(), this::remember);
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
        String keyHash = hashOf(key);
        uses.merge(keyHash, 1, Integer::sum);
        try {
            return serving.run();
        } catch (Problem refusal) {
            throw withReach(refusal, keyHash);
        } catch (LimitExceededException exceeded) {
            throw withReach(Problem.over(exceeded.limit()), keyHash);
        } finally {
            release(keyHash);
        }
    }

    /** @param edits not empty */
    List<Tag> saveOnce(@Nullable String key, List<Edit> edits, Saving saving) throws IOException {
        if (key == null) {
            return saving.run(null);
        }
        String identity = hashOf(key) + hashOf(edits);
        var over = new CompletableFuture<Boolean>();
        while (underWay.putIfAbsent(identity, over) instanceof CompletableFuture<Boolean> twin) {
            twin.join();
        }
        try {
            if (receiptOf(identity) instanceof Receipt earlier && wasLogged(earlier)) {
                return earlier.tags();
            }
            List<Tag> tags = saving.run(identity);
            if (!tags.isEmpty()) {
                remember(Receipt.of(identity, tags));
            }
            return tags;
        } finally {
            underWay.remove(identity);
            over.complete(true);
        }
    }

    /** A crash may have come between a receipt and its writes. A replica that is restoring may also have lost them. */
    private boolean wasLogged(Receipt receipt) {
        boolean isRestoring = replica.state() == ReplicaState.RESTORING;
        var held = new CausalContext(
                replica.storage().lineage(), replica.storage().store().applied());
        // A blind write is saved once it is parked.
        held.add(replica.storage().outbox().lastTags());
        boolean isHeld = held.covers(receipt.lastTag());
        if (!isHeld && isRestoring) {
            throw Problem.unavailable("This replica is restoring, and cannot tell yet whether it had saved this.");
        }
        return isHeld;
    }

    private Problem withReach(Problem refusal, String keyHash) {
        boolean isCopy = uses.getOrDefault(keyHash, 0) > 1;
        long keptMillis = isCopy ? 0 : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - keptSinceNanos);
        return refusal.withHeader(KeysKeptHeader.NAME, Long.toString(keptMillis));
    }

    private void release(String keyHash) {
        uses.computeIfPresent(keyHash, (_, count) -> count == 1 ? null : count - 1);
    }

    private synchronized @Nullable Receipt receiptOf(String identity) {
        return receipts.get(identity) instanceof Kept kept ? kept.receipt() : null;
    }

    private synchronized void remember(Receipt receipt) {
        String identity = receipt.key();
        var kept = new Kept(receipt, System.nanoTime());
        uses.merge(identity.substring(0, KEY_HASH_CHARS), 1, Integer::sum);
        forget(identity);
        receipts.put(identity, kept);
        heapBytes += kept.heapBytes();
        while (heapBytes > MAX_BYTES) {
            keptSinceNanos = receipts.firstEntry().getValue().savedNanos();
            forget(receipts.firstEntry().getKey());
        }
    }

    private void forget(String identity) {
        if (receipts.remove(identity) instanceof Kept gone) {
            heapBytes -= gone.heapBytes();
            release(identity.substring(0, KEY_HASH_CHARS));
        }
    }

    private static String hashOf(String key) {
        return HexFormat.of().formatHex(Checksums.sha256().digest(key.getBytes(UTF_8)), 0, KEY_HASH_CHARS / 2);
    }

    /** Part of a request's identity, so that a key which is used again for another write does not make that pass for saved. */
    static String hashOf(List<Edit> edits) {
        MessageDigest hash = Checksums.sha256();
        var out = new ByteWriter();
        for (Edit edit : edits) {
            out.string(edit.op() + " " + edit.merge() + " " + edit.resolves() + " " + inOrder(edit.precondition()));
            out.string(edit.key().collection())
                    .string(edit.key().id())
                    .varLong(edit.fields().size());
            for (Field field : edit.fields()) {
                byte[] json = field.json() instanceof byte[] value ? value : new byte[0];
                out.string(field.name()).varLong(json.length).raw(json);
            }
            if (edit.salvaged() != null) {
                out.string(edit.salvaged().toString());
            }
            hash.update(out.buffer(), 0, out.size());
            out.clear();
        }
        return HexFormat.of().formatHex(hash.digest(), 0, 12);
    }

    /** A set's own order differs from one process to the next. */
    private static Precondition inOrder(Precondition condition) {
        return condition instanceof Precondition.Unchanged(var entityTags)
                ? new Precondition.Unchanged(new TreeSet<>(entityTags))
                : condition;
    }
}
