package tideline.client;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.HttpResponse;
import org.jspecify.annotations.Nullable;
import tideline.client.SentKeys.FirstSend;

/**
 * One call that writes under an idempotency key. A disk that may lack keys refuses one that it does not know, and names
 * itself. If no other disk can have got the key, the request is sent again with that name. One thread uses it.
 */
final class KeyedWrite {
    private static final String DISK_ID = "Tideline-Disk-Id";
    private static final String KEYS_KEPT = "Tideline-Keys-Kept-Millis";

    /** Names no disk, so that a retry is not taken for new even if it allows partial answers. */
    private static final String UNKNOWN_DISK = "unknown";

    /** A slow answer makes a key look older than it is, which matters just after the replica's start. */
    private static final int MOST_SENDS = 4;

    private final SentKeys keys;
    private final IdempotencyKey key;
    private final AtomicReference<@Nullable String> lastDisk;
    private final boolean isRetry;
    private @Nullable FirstSend first;
    private int sends;

    /** @param lastDisk that has named itself to this client. A new key names it at once, which saves a refusal. */
    KeyedWrite(SentKeys keys, IdempotencyKey key, AtomicReference<@Nullable String> lastDisk) {
        this.lastDisk = lastDisk;
        this.keys = keys;
        this.key = key;
        isRetry = key.created() != null || keys.find(key.text()) != null;
    }

    /** Once there is a connection, since a key that could not be sent is still new. */
    void beforeSending(HttpRequest request) {
        sends++;
        first = keys.noteSent(key, lastDisk.get());
        request.setHeader("Idempotency-Key", key.text());
        if (first.diskId() != null || isRetry) {
            request.setHeader(DISK_ID, Objects.requireNonNullElse(first.diskId(), UNKNOWN_DISK));
        }
    }

    /** Takes in an answer, and returns whether the request should be sent again. */
    boolean goesOnAfter(HttpResponse answer) {
        if (answer.getCode() < 300) {
            keys.noteSaved(key.text());
        }
        Header disk = answer.getFirstHeader(DISK_ID);
        if (disk == null || first == null || sends == MOST_SENDS) {
            return false;
        }
        lastDisk.set(disk.getValue());
        boolean isNew = first.age().toMillis() < keysKeptMillis(answer);
        if (isNew) {
            keys.update(key.text(), first.onlyTo(disk.getValue()));
        }
        return isNew || !isRetry;
    }

    /** Whether this refusal leaves open that an earlier request with its key was saved. */
    boolean mayHaveBeenSaved(HttpResponse refusal) {
        long ageMillis = isRetry && first != null ? first.age().toMillis() : 0;
        return refusal.containsHeader(DISK_ID)
                || (refusal.containsHeader(KEYS_KEPT) && keysKeptMillis(refusal) <= ageMillis);
    }

    private static long keysKeptMillis(HttpResponse answer) {
        Header kept = answer.getFirstHeader(KEYS_KEPT);
        return kept != null && kept.getValue().matches("[0-9]{1,18}") ? Long.parseLong(kept.getValue()) : 0;
    }
}
