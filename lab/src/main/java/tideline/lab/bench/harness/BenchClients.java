package tideline.lab.bench.harness;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.Api.Answer;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.lab.oracle.RecordOracle;
import tideline.lab.workload.LoadGenerator;
import tideline.lab.workload.Ndjson;
import tideline.lab.workload.Workload;
import tideline.record.Edit;
import tideline.record.Key;

/** The applications on one replica. What they write is noted in the testbed's {@link RecordOracle}. Thread-safe. */
public final class BenchClients {
    private static final int BATCHES_PER_SECOND = 100;

    public interface Sender {
        Answer send(String method, String path, byte[] json) throws IOException, InterruptedException;
    }

    private final Api api;
    private final RecordOracle oracle;
    private final LoadGenerator load;

    /** @param group tells these writers from those of other replicas, and from those of the prepared history */
    public BenchClients(Testbed testbed, Api api, int group, int writerCount) {
        Workload workload = testbed.workload();
        this.api = api;
        this.oracle = testbed.oracle();
        this.load = new LoadGenerator(workload, firstWriterOf(group), writerCount, workload.seed() + group);
    }

    public static int firstWriterOf(int group) {
        return (group + 1) * Workload.WRITERS;
    }

    /** Has a depot take the whole fleet's writes, at the testbed's rate, until closed. */
    public static FixedRateCalls writeAsFleet(Testbed testbed, ReplicaProcess depot, int group) {
        return new BenchClients(testbed, depot.api(), group, Workload.WRITERS).writeAt(testbed.rate());
    }

    /** Keeps writing in small batches until closed. */
    public FixedRateCalls writeAt(double writesPerSecond) {
        int batch = Math.max(1, (int) (writesPerSecond / BATCHES_PER_SECOND));
        return load.sendOverlapping(writesPerSecond / batch, batch, (edits, _) -> send(edits));
    }

    /** Makes so many writes as fast as the replica takes them. */
    public void sendBacklog(long writes) throws IOException, InterruptedException {
        load.sendBacklog(writes, (edits, _) -> send(edits));
    }

    /** A peer takes a writer's writes in order, so once it has a new one it has the backlog. NaN if that took too long. */
    double timeUntilSafe() throws IOException, InterruptedException {
        Stopwatch watch = new Stopwatch();
        return send(next(1).getFirst(), "&wait_for=peer&timeout=100s") == 200 ? watch.seconds() : Double.NaN;
    }

    public List<Edit> next(int count) {
        return load.next(count);
    }

    /** Returns the last edit's tag. */
    public String send(List<Edit> edits) throws IOException, InterruptedException {
        edits.forEach(oracle::sending);
        JsonNode tags = api.batch(edits, "").json().path("tags");
        for (int i = 0; i < edits.size(); i++) {
            if (oracle.samples(edits.get(i).key())) {
                oracle.saved(edits.get(i), tagIn(tags.path(i)));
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
    public int send(Edit edit, String query, Sender sender) throws IOException, InterruptedException {
        oracle.sending(edit);
        String path = Api.pathOf(edit.key()) + "?merge=" + Ndjson.word(edit.merge()) + query;
        Answer answer =
                sender.send(edit.op().name(), path, edit.fields().isEmpty() ? new byte[0] : Ndjson.body(edit.fields()));
        oracle.saved(edit, tagIn(answer.json().path("tag")));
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
