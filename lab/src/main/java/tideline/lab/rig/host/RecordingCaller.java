package tideline.lab.rig.host;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.LongAccumulator;
import tideline.lab.fleet.Api.Answer;
import tideline.lab.rig.history.Entry.Failed;
import tideline.lab.rig.history.Entry.Request;

/** Makes one kind of request to one replica, times it, and records it if it fails. Thread-safe. */
final class RecordingCaller {
    interface Call {
        Answer send() throws IOException, InterruptedException;
    }

    /** Makes sense of a successful answer, or throws {@link IllegalArgumentException}. */
    interface Reading<T> {
        T of(Reply reply);
    }

    record Reply(long at, long until, Answer answer, JsonNode json) {}

    private final RunContext context;
    private final String replica;
    private final Request request;
    private final LongAccumulator slowestMillis = new LongAccumulator(Math::max, 0);

    RecordingCaller(RunContext context, String replica, Request request) {
        this.context = context;
        this.replica = replica;
        this.request = request;
    }

    <T> Optional<T> call(Call call, Reading<T> reading) throws InterruptedException {
        long at = context.now();
        Answer answer;
        try {
            answer = call.send();
        } catch (IOException e) {
            return failed(at, false, e.toString());
        }
        long until = context.now();
        slowestMillis.accumulate(until - at);
        if (request == Request.READ && answer.status() == 503 && answer.state().equals("restoring")) {
            return Optional.empty(); // It may not claim that there is nothing.
        }
        try {
            return Optional.of(reading.of(new Reply(at, until, answer, answer.json())));
        } catch (IOException | IllegalArgumentException e) {
            return failed(at, true, String.valueOf(e.getMessage()));
        }
    }

    /** The slowest answer since this was last asked. */
    long takeSlowestMillis() {
        return slowestMillis.getThenReset();
    }

    <T> Optional<T> failed(long at, boolean answered, String detail) {
        context.record().add(new Failed(replica, at, context.now(), request, answered, detail));
        return Optional.empty();
    }
}
