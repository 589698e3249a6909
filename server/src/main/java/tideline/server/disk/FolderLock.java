package tideline.server.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static tideline.base.Libc.function;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * A lock on a folder itself, which nobody can take for a stale file and delete. Java cannot lock a folder, so this calls
 * {@code flock}. The operating system frees the lock when its holder dies.
 */
public final class FolderLock implements AutoCloseable {
    private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
    private static final int EXCLUSIVE_WITHOUT_WAITING = 2 | 4;
    private static final int WOULD_BLOCK = 11;
    private static final int NONE = -1;

    private int descriptor = NONE;

    /** False only if another process has it. Where folders cannot be locked, as on NFS, nothing is held. */
    public boolean tryLock(Path folder) {
        if (!System.getProperty("os.name").equals("Linux")) {
            return true;
        }
        try (Arena arena = Arena.ofConfined()) {
            MethodHandle open = function(
                    "open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
            MethodHandle flock = function(
                    "flock",
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT),
                    Linker.Option.captureCallState("errno"));
            MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
            descriptor = (int) open.invokeExact(arena.allocateFrom(folder.toString()), READ_ONLY_CLOSE_ON_EXEC);
            return (int) flock.invokeExact(errno, descriptor, EXCLUSIVE_WITHOUT_WAITING) == 0
                    || errno.get(JAVA_INT, 0) != WOULD_BLOCK;
        } catch (Throwable e) {
            throw new IllegalStateException("a native call failed", e);
        }
    }

    @Override
    public void close() {
        if (descriptor != NONE) {
            try {
                function("close", FunctionDescriptor.ofVoid(JAVA_INT)).invokeExact(descriptor);
                descriptor = NONE;
            } catch (Throwable e) {
                throw new IllegalStateException("a native call failed", e);
            }
        }
    }
}
