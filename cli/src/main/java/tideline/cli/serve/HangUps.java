package tideline.cli.serve;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import tideline.base.Libc;

/**
 * Operators and log rotators send SIGHUP to mean "reload", and the JVM takes it for "stop". A replica reloads its tokens
 * and certificates by itself, so the signal has nothing left to do.
 */
final class HangUps {
    private static final int SIGHUP = 1;
    private static final long SIG_IGN = 1;

    private HangUps() {}

    static void ignore() {
        try {
            Libc.function("signal", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG))
                    .invokeExact(SIGHUP, SIG_IGN);
        } catch (Throwable e) {
            throw new IllegalStateException("a native call failed", e);
        }
    }
}
