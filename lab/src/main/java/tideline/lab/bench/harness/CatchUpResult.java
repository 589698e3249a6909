package tideline.lab.bench.harness;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.lab.oracle.RecordOracle;
import tideline.testkit.link.Direction;
import tideline.testkit.link.LinkProxy;

/**
 * One train's way from a restored link to {@code current}.
 *
 * @param firstWriteSeconds until it had logged the first write from its depot; NaN if all came by snapshot
 * @param received its status's counters at the end
 */
public record CatchUpResult(
        double seconds,
        double firstWriteSeconds,
        long linkBytes,
        TransferTiming timing,
        JsonNode received,
        double cpuSeconds,
        long peakMegabytes) {

    private static final Duration GIVE_UP = Duration.ofHours(1);

    /** Restores its links and watches. The train's word that it is current is tested at once. */
    public static CatchUpResult watch(RecordOracle oracle, Train train, Duration poll)
            throws IOException, InterruptedException {
        ProcessMeter meter = new ProcessMeter(train.replica());
        long bytesBefore = train.linkBytes();
        Stopwatch watch = new Stopwatch();
        train.links().forEach(LinkProxy::heal);
        double firstWriteSeconds = Double.NaN;
        TransferTiming timing = new TransferTiming();
        while (true) {
            JsonNode status = train.api().status();
            JsonNode received = status.path("received");
            long writes = received.path("writes").asLong();
            long bytes = train.linkBytes() - bytesBefore;
            double seconds = watch.seconds();
            timing.note(seconds, train.linkBytes(Direction.BACK), writes);
            if (writes > 0 && Double.isNaN(firstWriteSeconds)) {
                firstWriteSeconds = seconds;
            }
            String state = status.path("state").asText();
            if (state.equals("current")) {
                double cpuSeconds = meter.cpuSeconds();
                oracle.checkEndOfHistory(train.api());
                return new CatchUpResult(
                        seconds, firstWriteSeconds, bytes, timing, received, cpuSeconds, meter.peakMegabytes());
            }
            WrongResult.unless(seconds < GIVE_UP.toSeconds(), "%s never became current", status);
            Progress.update(
                    "%s is %s: %,d writes, %,d bytes", status.path("name").asText(), state, writes, bytes);
            Thread.sleep(poll);
        }
    }

    /** How a backlog came, by a status's counters of what was received. */
    public static String wayOf(JsonNode received) {
        if (received.path("snapshots").asLong() > 0) {
            return "snapshot";
        }
        return received.path("compacted").asLong() > 0 ? "compacted" : "delta";
    }

    public long count(String counter) {
        return received.path(counter).asLong();
    }
}
