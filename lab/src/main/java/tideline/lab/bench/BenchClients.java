package tideline.lab.bench;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.Api.Answer;
import tideline.lab.workload.Ndjson;
import tideline.lab.workload.Workload;
import tideline.lab.workload.Writer;
import tideline.record.Edit;
import tideline.record.Key;

/** The applications on one replica. What they write is noted in the site's {@link Expected}. Thread-safe. */
final class BenchClients {
    private static final int BATCHES_PER_SECOND = 100;
    private static final int BACKLOG_BATCH = 500;

    interface Sender {
        Answer send(String method, String path, byte[] json) throws IOException, InterruptedException;
    }

    private final Api api;
    private final Expected expected;
    private final List<Writer> writers;
    private final SplittableRandom random;

    /** @param group tells these writers from those of other replicas, and from those of the prepared history */
    BenchClients(Site site, Api api, int group, int writerCount) {
        Workload workload = site.workload();
        this.api = api;
        this.expected = site.expected();
        int first = (group + 1) * Workload.WRITERS;
        this.writers = IntStream.range(first, first + writerCount)
                .mapToObj(workload::writer)
                .toList();
        this.random = new SplittableRandom(workload.seed() + group);
    }

    /** Keeps writing in small batches until closed. */
    Paced writeAt(int writesPerSecond) {
        int batch = Math.max(1, writesPerSecond / BATCHES_PER_SECOND);
        return new Paced((double) writesPerSecond / batch, () -> () -> send(next(batch)));
    }

    /** Makes so many writes as fast as the replica takes them. */
    void sendBacklog(long writes) throws IOException, InterruptedException {
        for (long left = writes; left > 0; left -= BACKLOG_BATCH) {
            send(next((int) Math.min(left, BACKLOG_BATCH)));
        }
    }

    /** A peer takes a writer's writes in order, so once it has a new one it has the backlog. NaN if that took too long. */
    double timeUntilSafe() throws IOException, InterruptedException {
        Stopwatch watch = new Stopwatch();
        return send(next(1).getFirst(), "&wait_for=peer&timeout=100s") == 200 ? watch.seconds() : Double.NaN;
    }

    synchronized List<Edit> next(int count) {
        long nowMillis = System.currentTimeMillis();
        return Stream.generate(() -> writers.get(Workload.drawWriter(random, writers.size())))
                .limit(count)
                .map(writer -> writer.next(nowMillis))
                .toList();
    }

    /** Returns the last edit's tag. */
    String send(List<Edit> edits) throws IOException, InterruptedException {
        edits.forEach(expected::sending);
        JsonNode tags = api.batch(Ndjson.batch(edits), "").json().path("tags");
        for (int i = 0; i < edits.size(); i++) {
            if (expected.samples(edits.get(i).key())) {
                expected.saved(edits.get(i), tagIn(tags.path(i)));
            }
        }
        return tags.path(edits.size() - 1).asText();
    }

    /**
     * Sends one edit as a request of its own, and returns the status of the answer.
     *
     * @param query empty, or more parameters, each after an {@code &}
     */
    int send(Edit edit, String query) throws IOException, InterruptedException {
        return send(edit, query, api::send);
    }

    /** The same, by another way than the usual client. */
    int send(Edit edit, String query, Sender sender) throws IOException, InterruptedException {
        expected.sending(edit);
        String path = Api.pathOf(edit.key()) + "?merge=" + Ndjson.word(edit.merge()) + query;
        Answer answer =
                sender.send(edit.op().name(), path, edit.fields().isEmpty() ? new byte[0] : Ndjson.body(edit.fields()));
        expected.saved(edit, tagIn(answer.json().path("tag")));
        return answer.status();
    }

    void read(Key key) throws IOException, InterruptedException {
        Answer answer = api.get(Api.pathOf(key));
        boolean unknownYet = answer.status() == 503 && answer.state().equals("restoring");
        WrongResult.unless(answer.status() == 200 || answer.status() == 404 || unknownYet, "a read got %s", answer);
    }

    private static Tag tagIn(JsonNode text) {
        return requireNonNull(Lineage.parse(text.asText()), "the answer has no tag");
    }
}
