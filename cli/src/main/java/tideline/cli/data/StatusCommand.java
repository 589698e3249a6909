package tideline.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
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
            description = "Wait until the replica is current and a peer has all its writes.")
    private @Nullable Duration untilSynced;

    private final StatusReport report = new StatusReport();

    @Override
    ExitCode run(Tideline replica) throws IOException, InterruptedException {
        if (!watch && untilSynced == null) {
            show(replica.status());
            return ExitCode.DONE;
        }
        long startedNanos = System.nanoTime();
        while (true) {
            boolean last = untilSynced != null && System.nanoTime() - startedNanos >= untilSynced.toNanos();
            if (look(replica, last)) {
                return ExitCode.DONE;
            }
            if (last) {
                return fail(ExitCode.NOT_YET, "the replica is not synced yet");
            }
            Thread.sleep(PERIOD);
        }
    }

    /** Whether the wait is over. */
    private boolean look(Tideline replica, boolean last) throws IOException {
        try {
            JsonNode status = replica.status();
            boolean over = untilSynced != null
                    && status.path("state").asText().equals("current")
                    && status.path("unsent_writes").asLong() == 0;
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
