package tideline.server.api.queries;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import tideline.base.bytes.Checksums;
import tideline.record.Key;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.PartialAnswers;
import tideline.server.api.call.Subscribers;
import tideline.server.api.json.JsonOutput;

/**
 * One client's live query: it is run again whenever its collection may have changed, and its answer is sent if that differs.
 * Watching the store, and not the log, means that a snapshot is a change like any other.
 */
final class LiveQuery {
    private static final long KEEP_ALIVE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A busy store is always changing, so a query rests this many times as long as it ran. */
    private static final int REST_RATIO = 4;

    /** A run may have spent its time waiting or paused. Long queries take turns anyway, and need no long rest. */
    private static final long MAX_REST_NANOS = TimeUnit.SECONDS.toNanos(1);

    interface Run {
        void answerTo(QueryCalls.Receiver receiver) throws IOException;
    }

    private final BlockingReplica replica;
    private final Subscribers subscribers;
    private final String collection;
    private final Call call;
    private final OutputStream client;
    private byte[] sentHash = {};

    /** A run may be abandoned and begun again, so this counts as sent only once the run has returned. */
    private byte[] writtenHash = {};

    private long sentNanos = System.nanoTime();

    LiveQuery(BlockingReplica replica, Subscribers subscribers, String collection, Call call, OutputStream client) {
        this.replica = replica;
        this.subscribers = subscribers;
        this.collection = collection;
        this.call = call;
        this.client = client;
    }

    void follow(Run query) throws IOException {
        while (mayGoOn()) {
            long before = subscribers.changes().shownStep();
            long startNanos = System.nanoTime();
            query.answerTo(this::writeIfChanged);
            long endNanos = System.nanoTime();
            if (!Arrays.equals(sentHash, writtenHash)) {
                sentHash = writtenHash;
                flush();
            }
            awaitChange(before, endNanos + restNanos(endNanos - startNanos));
        }
    }

    static long restNanos(long runNanos) {
        return Math.min(REST_RATIO * runNanos, MAX_REST_NANOS);
    }

    /** Its client will ask again, and be told why it ended. */
    private boolean mayGoOn() {
        return !replica.isStopping() && !PartialAnswers.areWithheld(replica.state(), call);
    }

    private void writeIfChanged(JsonOutput.Content answer, OutputStream out) throws IOException {
        MessageDigest hash = Checksums.sha256();
        JsonOutput.writeObject(new DigestOutputStream(OutputStream.nullOutputStream(), hash), answer);
        writtenHash = hash.digest();
        if (!Arrays.equals(sentHash, writtenHash)) {
            out.write("event: result\ndata: ".getBytes(UTF_8));
            JsonOutput.writeObject(out, answer);
            out.write('\n');
        }
    }

    private void awaitChange(long sinceStep, long notBeforeNanos) throws IOException {
        // An answer also names the index that it used.
        BooleanSupplier hasChanged = () -> subscribers.changes().mayHaveChanged(collection, sinceStep)
                || subscribers.changes().mayHaveChanged(Key.INDEXES, sinceStep);
        while (System.nanoTime() - notBeforeNanos < 0) {
            LockSupport.parkNanos(notBeforeNanos - System.nanoTime());
        }
        do {
            subscribers.liveQueries().sleep(() -> hasChanged.getAsBoolean() || replica.isStopping());
            call.request().requireClient();
            call.authorisation().require();
            if (System.nanoTime() - sentNanos > KEEP_ALIVE_NANOS) {
                client.write(": still here\n\n".getBytes(UTF_8));
                flush();
            }
        } while (mayGoOn() && !hasChanged.getAsBoolean());
    }

    private void flush() throws IOException {
        client.flush();
        sentNanos = System.nanoTime();
    }
}
