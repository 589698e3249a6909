package tideline.cli.data;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongFunction;

/**
 * Reports on long work, on standard error. A terminal gets one line that is redrawn; a log file gets a line now and
 * then. Short work prints nothing. For one thread.
 */
public final class ProgressMeter implements AutoCloseable {
    /** The total of work whose size is not known, which gets a count and a rate but no bar. */
    public static final long UNKNOWN = -1;

    private static final boolean ON_TERMINAL = isTerminal(Path.of("/dev/stderr"));
    private static final long PERIOD_NANOS =
            Duration.ofMillis(ON_TERMINAL ? 200 : 10_000).toNanos();
    private static final String CLEAR_LINE = "\r\033[K";

    private final String label;
    private final long total;
    private final LongFunction<String> unit;
    private final long startedNanos = System.nanoTime();
    private long drawnNanos = startedNanos;
    private long done;

    private ProgressMeter(String label, long total, LongFunction<String> unit) {
        this.label = label;
        this.total = total;
        this.unit = unit;
    }

    public static ProgressMeter ofBytes(String label, long totalBytes) {
        return new ProgressMeter(label, totalBytes, HumanText::bytes);
    }

    public static ProgressMeter ofRecords(String label, long totalRecords) {
        return new ProgressMeter(label, totalRecords, records -> HumanText.count(records) + " records");
    }

    public void advance(long amount) {
        done += amount;
        long now = System.nanoTime();
        if (now - drawnNanos >= PERIOD_NANOS) {
            drawnNanos = now;
            String line = describe((now - startedNanos) / 1e9);
            System.err.print(ON_TERMINAL ? CLEAR_LINE + line : line + "\n");
        }
    }

    @Override
    public void close() {
        if (ON_TERMINAL && drawnNanos != startedNanos) {
            System.err.print(CLEAR_LINE);
        }
    }

    private String describe(double seconds) {
        String pace = unit.apply(done) + ", " + unit.apply((long) (done / seconds)) + "/s";
        if (done == 0 || done > total) {
            return label + " " + pace;
        }
        long secondsLeft = (long) Math.ceil(seconds * (total - done) / done);
        return "%s %s %s, %s left"
                .formatted(label, HumanText.bar((double) done / total), pace, HumanText.duration(secondsLeft));
    }

    // System.console() would do, but it says no as soon as input or output is a pipe, as in an import or an export.
    static boolean isTerminal(Path stream) {
        try {
            Path device = stream.toRealPath();
            return device.startsWith("/dev/pts") || device.toString().startsWith("/dev/tty");
        } catch (IOException _) {
            return false;
        }
    }
}
