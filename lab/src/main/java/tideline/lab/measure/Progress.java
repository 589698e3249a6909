package tideline.lab.measure;

import java.util.Locale;

/** Tells the person waiting what is going on, on stderr, so that stdout holds the result alone. */
@SuppressWarnings("AnnotateFormatMethod")
public final class Progress {
    private static final double QUIET_SECONDS = 2;
    private static final Stopwatch SINCE_START = new Stopwatch();

    private static volatile double lastSaidSeconds;

    private Progress() {}

    public static void say(String format, Object... values) {
        lastSaidSeconds = SINCE_START.seconds();
        System.err.printf(Locale.ROOT, "%7.1f s  %s%n", lastSaidSeconds, String.format(Locale.ROOT, format, values));
    }

    /** For loops: says nothing if something was said a moment ago. */
    public static void update(String format, Object... values) {
        if (SINCE_START.seconds() - lastSaidSeconds >= QUIET_SECONDS) {
            say(format, values);
        }
    }
}
