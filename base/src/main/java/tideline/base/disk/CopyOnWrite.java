package tideline.base.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static tideline.base.Libc.function;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Does what {@code chattr +C} does, for which Java has no call. */
final class CopyOnWrite {
    private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
    private static final long FS_IOC_GETFLAGS = 0x80086601L;
    private static final long FS_IOC_SETFLAGS = 0x40086602L;
    private static final int FS_NOCOW_FL = 0x800000;

    private CopyOnWrite() {}

    /** Btrfs heeds it while the file is empty. A refusal is ignored, since most file systems have nothing to turn off. */
    static void turnOff(Path file) {
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            Linker.Option variadic = Linker.Option.firstVariadicArg(2);
            MethodHandle open = function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), variadic);
            MethodHandle ioctl =
                    function("ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS), variadic);
            int descriptor = (int) open.invokeExact(arena.allocateFrom(file.toString()), READ_ONLY_CLOSE_ON_EXEC);
            if (descriptor >= 0) {
                MemorySegment flags = arena.allocate(JAVA_LONG);
                if ((int) ioctl.invokeExact(descriptor, FS_IOC_GETFLAGS, flags) == 0) {
                    flags.set(JAVA_INT, 0, flags.get(JAVA_INT, 0) | FS_NOCOW_FL);
                    int _ = (int) ioctl.invokeExact(descriptor, FS_IOC_SETFLAGS, flags);
                }
                function("close", FunctionDescriptor.ofVoid(JAVA_INT)).invokeExact(descriptor);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("a native call failed", e);
        }
    }
}
