package tideline.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tideline.client.Tideline;
import tideline.client.TidelineException.NoAnswer;

@Command(name = "status", description = "Shows a replica's state, its links and its progress.")
public final class StatusCommand extends DataCommand {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final String CLEAR_SCREEN = "\033[H\033[J";

    @Option(names = "--watch", description = "Show it anew every second, through restarts of the replica.")
    private boolean watch;

    @Option(
            names = "--until-synced",
            paramLabel = "TIMEOUT",
            description = "Wait until the replica is current, and another depot has all that it holds now.")
    private @Nullable Duration untilSynced;

    private final StatusReport report = new StatusReport();
    private Optional<String> obstacle = Optional.empty();

    @Override
    ExitCode run(Tideline replica) throws IOException, InterruptedException {
        if (!watch && untilSynced == null) {
            show(replica.status());
            return ExitCode.DONE;
        }
        long startedNanos = System.nanoTime();
        while (true) {
            boolean last = untilSynced != null && System.nanoTime() - startedNanos >= untilSynced.toNanos();
            if (look(replica, Duration.ofNanos(System.nanoTime() - startedNanos), last)) {
                return ExitCode.DONE;
            }
            if (last) {
                return fail(ExitCode.NOT_YET, "the replica is not synced yet: " + obstacle.orElseThrow());
            }
            Thread.sleep(PERIOD);
        }
    }

    /** Whether the wait is over. */
    private boolean look(Tideline replica, Duration waited, boolean last) throws IOException {
        try {
            JsonNode status = replica.status();
            obstacle = obstacleIn(status, waited);
            boolean over = untilSynced != null && obstacle.isEmpty();
            if (watch || over || last) {
                show(status);
            }
            return over;
        } catch (NoAnswer e) {
            if (last) {
                throw e;
            }
            if (watch) {
                frame(Map.of("error", String.valueOf(e.getMessage())), e.getMessage() + "\n");
            }
            return false;
        }
    }

    /** Under load the latest writes are always on their way, so only those from before this command count. */
    static Optional<String> obstacleIn(JsonNode status, Duration waited) {
        JsonNode agoMillis = status.path("handed_over_ago_millis");
        if (agoMillis.isMissingNode()) {
            return Optional.of("its release cannot tell whether it holds the only copy of a write; upgrade it first");
        }
        if (status.path("salvage_waiting").asBoolean()) {
            return Optional.of("writes wait in salvage/; see 'tideline salvage'");
        }
        if (!status.path("state").asText().equals("current")) {
            return Optional.of("it is " + status.path("state").asText());
        }
        if (agoMillis.isNumber() && agoMillis.asLong() <= waited.toMillis()) {
            return Optional.empty();
        }
        boolean hasFilesAtRisk = Stream.of("unsent_files", "damaged_files", "underreplicated_files")
                .anyMatch(count -> status.path(count).asLong() > 0);
        return Optional.of("this disk may have the only copy of some writes" + (hasFilesAtRisk ? " or files" : ""));
    }

    private void show(JsonNode status) throws IOException {
        frame(status, report.describe(status));
    }

    private void frame(Object value, String forPeople) throws IOException {
        if (watch && !json && ProgressMeter.isTerminal(Path.of("/dev/stdout"))) {
            out.write(CLEAR_SCREEN);
        }
        print(value, forPeople);
        out.flush();
    }
}
