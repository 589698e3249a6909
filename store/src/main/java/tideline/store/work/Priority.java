package tideline.store.work;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/** Lowers a thread's priority with the kernel, which {@link Thread#setPriority} does not do on Linux. */
@SuppressWarnings("restricted")
final class Priority {
    /** About a fifth of an ordinary thread's share. Much less, and a busy host would starve a catch-up. */
    private static final int NICE = 7;

    /** Since Linux 6.12, a thread that wakes takes the core at once from one that asked for longer turns than its own. */
    private static final long TURN_NANOS = 20_000_000;

    private static final int BATCH_POLICY = 3;
    private static final int ATTRIBUTES_BYTES = 48;
    private static final long CALLER = 0;

    /** Only the newest C libraries have a function for it. */
    private static final Map<String, Long> SCHED_SETATTR = Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

    private Priority() {}

    /** Threads that this one starts inherit it. Does nothing on other systems, or if the kernel refuses. */
    static void lower() {
        Long call = SCHED_SETATTR.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
        if (call == null) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle syscall = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        try (Arena arena = Arena.ofConfined()) {
            syscall.invokeExact((long) call, CALLER, attributes(arena), 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("a native call failed", e);
        }
    }

    /** A {@code struct sched_attr}. */
    private static MemorySegment attributes(Arena arena) {
        MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
        attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
        attributes.set(JAVA_INT, 4, BATCH_POLICY);
        attributes.set(JAVA_INT, 16, NICE);
        attributes.set(JAVA_LONG, 24, TURN_NANOS);
        return attributes;
    }
}
