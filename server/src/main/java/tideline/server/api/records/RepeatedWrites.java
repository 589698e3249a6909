package tideline.server.api.records;

import java.io.IOException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.server.http.Problem;

/**
 * Gives a request that comes again, with the same {@code Idempotency-Key} and the same edits, the tags that it got the
 * first time. A browser resends a request, unseen, when its connection is reset. The copy would be a second write, or
 * would fail its own condition.
 *
 * <p>Keys are kept in memory, and the oldest give way. So a refusal says how far back they reach, and a client that
 * first sent its request before then knows that it may have been saved. Thread-safe.
 */
public final class RepeatedWrites {
    public static final String KEY_HEADER = "Idempotency-Key";
    public static final String KEPT_HEADER = "Tideline-Keys-Kept-Millis";

    private static final int MAX_BYTES = 2 << 20;
    private static final int BYTES_PER_KEY = 200;

    interface Saving {
        List<Tag> run() throws IOException;
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Receipt(long clock, long[] ticks, long savedNanos) {
        List<Tag> tags() {
            return Arrays.stream(ticks).mapToObj(tick -> new Tag(clock, tick)).toList();
        }

        int heapBytes() {
            return BYTES_PER_KEY + Long.BYTES * ticks.length;
        }
    }

    private final Map<String, CompletableFuture<Boolean>> underWay = new ConcurrentHashMap<>();
    private final SequencedMap<String, Receipt> receipts = new LinkedHashMap<>();
    private int heapBytes;
    private volatile long keptSinceNanos = System.nanoTime();

    /** @param edits not empty */
    List<Tag> saveOnce(@Nullable String key, List<Edit> edits, Saving saving) throws IOException {
        if (key == null) {
            return saving.run();
        }
        String identity = identityOf(key, edits);
        var over = new CompletableFuture<Boolean>();
        while (underWay.putIfAbsent(identity, over) instanceof CompletableFuture<Boolean> twin) {
            twin.join();
        }
        try {
            return receiptOf(identity) instanceof Receipt earlier ? earlier.tags() : remember(identity, saving.run());
        } catch (Problem refusal) {
            long keptMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - keptSinceNanos);
            throw refusal.withHeader(KEPT_HEADER, Long.toString(keptMillis));
        } finally {
            underWay.remove(identity);
            over.complete(true);
        }
    }

    private synchronized @Nullable Receipt receiptOf(String identity) {
        return receipts.get(identity);
    }

    private synchronized List<Tag> remember(String identity, List<Tag> tags) {
        long[] ticks = tags.stream().mapToLong(Tag::tick).toArray();
        var receipt = new Receipt(tags.getFirst().clock(), ticks, System.nanoTime());
        receipts.put(identity, receipt);
        heapBytes += receipt.heapBytes();
        while (heapBytes > MAX_BYTES) {
            Receipt oldest = receipts.pollFirstEntry().getValue();
            heapBytes -= oldest.heapBytes();
            keptSinceNanos = oldest.savedNanos();
        }
        return tags;
    }

    /** With the edits, so that a key which is used again for another write does not make that pass for saved. */
    private static String identityOf(String key, List<Edit> edits) {
        MessageDigest hash = Checksums.sha256();
        var out = new ByteWriter().string(key);
        for (Edit edit : edits) {
            out.string(edit.op() + " " + edit.merge() + " " + edit.resolves() + " " + edit.precondition());
            out.string(edit.key().collection())
                    .string(edit.key().id())
                    .varLong(edit.fields().size());
            for (Field field : edit.fields()) {
                byte[] json = field.json() instanceof byte[] value ? value : new byte[0];
                out.string(field.name()).varLong(json.length).raw(json);
            }
            hash.update(out.buffer(), 0, out.size());
            out.clear();
        }
        return HexFormat.of().formatHex(hash.digest(), 0, 16);
    }
}
