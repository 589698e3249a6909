package tideline.store.work;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Lowers a thread's priority with the kernel, which {@link Thread#setPriority} does not do on Linux. */
@SuppressWarnings("restricted")
public final class ThreadPriority {
    /** About a fifth of an ordinary thread's share. Much less, and a busy host would starve a catch-up. */
    private static final int NICE = 7;

    private static final int OF_PROCESS = 0;
    private static final int CALLER = 0;

    private ThreadPriority() {}

    /** Threads that this one starts inherit it. Does nothing elsewhere than Linux, where it would affect them all. */
    public static void lower() {
        if (System.getProperty("os.name").equals("Linux")) {
            Linker linker = Linker.nativeLinker();
            MethodHandle setPriority = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));
            try {
                setPriority.invokeExact(OF_PROCESS, CALLER, NICE);
            } catch (Throwable e) {
                throw new IllegalStateException("a native call failed", e);
            }
        }
    }
}
