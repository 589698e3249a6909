package tideline.base.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import tideline.base.Libc;

/**
 * The operating system's errors that a replica must tell apart. Java and RocksDB hide {@code errno}, and pass on only the
 * C library's text for it, which depends on the library and on the host's language. So the same library is asked what it
 * calls each error.
 */
@SuppressWarnings("restricted")
public enum SystemError {
    /** ENOENT. */
    NO_SUCH_FILE(2),

    /** EMFILE or ENFILE. That says nothing about the disk, and soon passes. */
    NO_DESCRIPTORS(24, 23),

    /** ENOSPC or EDQUOT: no blocks, no inodes or no quota. */
    NO_ROOM(28, 122);

    private static final MethodHandle STRERROR = Libc.function("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));

    @SuppressWarnings("ImmutableEnumChecker") // never changed
    private final int[] linuxNumbers;

    SystemError(int... linuxNumbers) {
        this.linuxNumbers = linuxNumbers;
    }

    /** Whether this error is the failure, or one of its causes. */
    public boolean isBehind(Throwable failure) {
        String message = String.valueOf(failure.getMessage());
        return Arrays.stream(linuxNumbers).mapToObj(SystemError::textOf).anyMatch(message::contains)
                || (failure.getCause() instanceof Throwable cause && isBehind(cause));
    }

    /** What this host calls it. */
    public String text() {
        return textOf(linuxNumbers[0]);
    }

    private static String textOf(int number) {
        try {
            return ((MemorySegment) STRERROR.invokeExact(number))
                    .reinterpret(Integer.MAX_VALUE)
                    .getString(0);
        } catch (Throwable e) {
            throw new IllegalStateException("a native call failed", e);
        }
    }
}
