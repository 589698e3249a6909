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
import org.jspecify.annotations.Nullable;

/**
 * How long a turn on a core the calling thread asks Linux for. Threads that it starts afterwards inherit that.
 *
 * <p>A low priority gives heavy work a small share of the cores, but a thread that wakes must still wait for the end of
 * its turn, and a client's write wakes seven in a row. One that asks for shorter turns gets each of them sooner,
 * and no greater share, so it needs no privilege and starves nobody. See journal/waiting-for-a-core.md.
 *
 * <p>This is only a hint. It does nothing on other systems, before Linux 6.12, or where the kernel refuses.
 */
@SuppressWarnings("restricted")
public final class TimeSlice {
    /** Enough for most steps of a request. The kernel's own is up to 3 ms. */
    static final long SHORT_NANOS = 300_000;

    private static final long KERNELS_CHOICE = 0;

    /** The C library has had functions for these only since 2025, so they are called by number. */
    private record SystemCalls(long setAttributes, long getAttributes) {}

    private static final @Nullable SystemCalls CALLS =
            System.getProperty("os.name").equals("Linux")
                    ? Map.of("amd64", new SystemCalls(314, 315), "aarch64", new SystemCalls(274, 275))
                            .get(System.getProperty("os.arch"))
                    : null;

    // The layout of struct sched_attr.
    private static final long ATTRIBUTES_BYTES = 48;
    private static final long POLICY_OFFSET = 4;
    private static final long SLICE_OFFSET = 24;

    private static final int ORDINARY_POLICY = 0;
    private static final long CALLER = 0;
    private static final long NO_FLAGS = 0;

    private TimeSlice() {}

    public static void shorten() {
        set(SHORT_NANOS);
    }

    static void reset() {
        set(KERNELS_CHOICE);
    }

    /** Zero if the kernel does not say. */
    static long nanos() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            return read(attributes) ? attributes.get(JAVA_LONG, SLICE_OFFSET) : 0;
        }
    }

    /** The attributes are set all together, so they are read first: an operator may have chosen the others. */
    private static void set(long nanos) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if (CALLS != null && read(attributes) && attributes.get(JAVA_INT, POLICY_OFFSET) == ORDINARY_POLICY) {
                attributes.set(JAVA_LONG, SLICE_OFFSET, nanos);
                call(CALLS.setAttributes(), attributes, NO_FLAGS);
            }
        }
    }

    private static boolean read(MemorySegment attributes) {
        return CALLS != null && call(CALLS.getAttributes(), attributes, ATTRIBUTES_BYTES) == 0;
    }

    private static long call(long number, MemorySegment attributes, long argument) {
        Linker linker = Linker.nativeLinker();
        MethodHandle syscall = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        try {
            return (long) syscall.invokeExact(number, CALLER, attributes, argument, NO_FLAGS);
        } catch (Throwable e) {
            throw new IllegalStateException("a native call failed", e);
        }
    }
}
