package tideline.lab.bench.storm;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import tideline.lab.bench.harness.CatchUpResult;
import tideline.lab.bench.harness.Train;
import tideline.lab.fleet.ProcessMeter;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.lab.oracle.RecordOracle;
import tideline.testkit.link.Direction;
import tideline.testkit.link.LinkProxy;

/** Restores one train's links, and times its return. */
final class ArrivalWatch {
    private static final int POLL_MILLIS = 100;

    private final ReturnFleet fleet;
    private final RecordOracle oracle;
    private final long giveUpSeconds;

    ArrivalWatch(ReturnFleet fleet, RecordOracle oracle, ReturnOptions options) {
        this.fleet = fleet;
        this.oracle = oracle;
        this.giveUpSeconds = options.giveUp.toSeconds();
    }

    /** @param heldByDepots a write that every working depot holds now, and that the train cannot be current without */
    Arrival watch(ReturnFleet.Away away, String heldByDepots) throws IOException, InterruptedException {
        Train train = away.train();
        String lastOwnWrite = away.crew().send(away.crew().next(1));
        ProcessMeter meter = new ProcessMeter(train.replica());
        Stopwatch watch = new Stopwatch();
        train.links().forEach(LinkProxy::heal);
        Future<Arrival.Upload> upload = Parallel.start(() -> awaitUpload(train, lastOwnWrite, watch));

        double movedSeconds = Double.NaN;
        JsonNode status;
        boolean isCurrent;
        do {
            Thread.sleep(POLL_MILLIS);
            status = train.api().status();
            isCurrent = status.path("state").asText().equals("current");
            if (Double.isNaN(movedSeconds)
                    && status.path("source")
                            .asText()
                            .equals(fleet.second().spec().name())) {
                movedSeconds = watch.seconds();
            }
        } while (!isCurrent && watch.seconds() < giveUpSeconds);
        double seconds = watch.seconds();
        long bytesDown = train.linkBytes(Direction.BACK);
        long bytesUp = train.linkBytes(Direction.OUT);
        double cpuSeconds = meter.cpuSeconds();

        if (isCurrent) {
            WrongResult.unless(
                    LagWatch.shows(train.api(), heldByDepots, "0s"),
                    "%s said that it was current without %s",
                    train.replica().spec().name(),
                    heldByDepots);
            oracle.checkEndOfHistory(train.api());
        }
        return new Arrival(
                away.trip(),
                away.scope().shareOfWrites(),
                isCurrent,
                seconds,
                bytesDown,
                bytesUp,
                Parallel.await(upload),
                CatchUpResult.wayOf(status.path("received")),
                status.path("source").asText(),
                movedSeconds,
                cpuSeconds);
    }

    /** Either depot will do, since one may be dead or frozen. */
    private Arrival.Upload awaitUpload(Train train, String tag, Stopwatch watch)
            throws InterruptedException, ExecutionException {
        List<Callable<Arrival.Upload>> waits = Stream.of(fleet.home(), fleet.second())
                .<Callable<Arrival.Upload>>map(depot -> () -> {
                    LagWatch.awaitShown(depot.api(), tag);
                    return new Arrival.Upload(watch.seconds(), train.linkBytes(Direction.OUT));
                })
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            return threads.invokeAny(waits, giveUpSeconds, TimeUnit.SECONDS);
        } catch (TimeoutException _) {
            return new Arrival.Upload(watch.seconds(), train.linkBytes(Direction.OUT));
        }
    }
}
