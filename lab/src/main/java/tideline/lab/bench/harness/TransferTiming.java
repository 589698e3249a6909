package tideline.lab.bench.harness;

import tideline.lab.measure.BenchReport;

/** When a returning train's bytes arrived. It tells a wait for the depot from one for the link or for the train. */
public final class TransferTiming {
    /** More than a handshake and a verdict take with 2,400 writers, so some of it is data. */
    private static final long HANDSHAKE_BYTES = 200_000;

    private double firstDataSeconds = Double.NaN;
    private double lastProgressSeconds;
    private long lastProgressBytes;
    private double longestStallSeconds;
    private double longestStallFromSeconds;

    /** @param bytes all that has come from the depot so far */
    void note(double seconds, long bytes, long writesLogged) {
        if (Double.isNaN(firstDataSeconds) && (writesLogged > 0 || bytes > HANDSHAKE_BYTES)) {
            firstDataSeconds = seconds;
        }
        if (seconds - lastProgressSeconds > longestStallSeconds) {
            longestStallSeconds = seconds - lastProgressSeconds;
            longestStallFromSeconds = lastProgressSeconds;
        }
        if (bytes - lastProgressBytes > HANDSHAKE_BYTES) {
            lastProgressSeconds = seconds;
            lastProgressBytes = bytes;
        }
    }

    public void reportTo(BenchReport report) {
        report.put("first_data_seconds", firstDataSeconds);
        report.put("longest_stall_seconds", longestStallSeconds).put("longest_stall_from", longestStallFromSeconds);
    }
}
