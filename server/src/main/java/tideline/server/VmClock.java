package tideline.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static tideline.base.Libc.function;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import tideline.sync.host.Hypervisor;

/**
 * Linux's vmclock device, a page of the hypervisor's that is mapped for the life of the process. Its layout is in the
 * kernel's {@code include/uapi/linux/vmclock-abi.h}. Each counter is one aligned word that is only compared with itself, so
 * neither the page's sequence lock nor its byte order matters to them. Thread-safe.
 */
@SuppressWarnings("restricted")
final class VmClock implements Hypervisor {
    private static final int MAGIC = 0x4b4c4356;
    private static final int VERSION = 1;
    private static final long HAS_GENERATION = 1 << 8;

    private static final int VERSION_AT = 8;
    private static final int DISRUPTIONS_AT = 16;
    private static final int FLAGS_AT = 24;
    private static final int GENERATION_AT = 104;
    private static final int SIZE_BYTES = 112;

    private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
    private static final int PROT_READ = 1;
    private static final int MAP_SHARED = 1;
    private static final VarHandle WORD = JAVA_LONG.varHandle();

    private final MemorySegment page;
    private final boolean hasGeneration;

    private VmClock(MemorySegment page, boolean hasGeneration) {
        this.page = page;
        this.hasGeneration = hasGeneration;
    }

    /** @param device null if there is none, and the counters then never change */
    static VmClock open(@Nullable Path device) throws StartupException {
        if (device == null) {
            return new VmClock(MemorySegment.ofArray(new long[SIZE_BYTES / Long.BYTES]), false);
        }
        try (InputStream in = Files.newInputStream(device)) {
            ByteBuffer start = ByteBuffer.wrap(in.readNBytes(SIZE_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
            if (start.limit() < SIZE_BYTES || start.getInt(0) != MAGIC || start.getShort(VERSION_AT) != VERSION) {
                throw new StartupException("--vmclock " + device + " is not a vmclock device of version " + VERSION);
            }
            return new VmClock(map(device), (start.getLong(FLAGS_AT) & HAS_GENERATION) != 0);
        } catch (IOException e) {
            throw new StartupException(
                    "cannot read --vmclock " + device + " (" + e + "). deploy/60-tideline.rules lets any user read it",
                    e);
        }
    }

    /** Whether the hypervisor tells a revert from a move to another host. */
    boolean hasGeneration() {
        return hasGeneration;
    }

    @Override
    public long generation() {
        return hasGeneration ? (long) WORD.getVolatile(page, (long) GENERATION_AT) : 0;
    }

    @Override
    public long disruptions() {
        return (long) WORD.getVolatile(page, (long) DISRUPTIONS_AT);
    }

    /** A seed comes straight from the kernel, which is reseeded at a revert. If that comes late, the nanoseconds differ. */
    @Override
    public long entropy() {
        try {
            byte[] seed = SecureRandom.getInstance("NativePRNGNonBlocking").generateSeed(Long.BYTES);
            return ByteBuffer.wrap(seed).getLong() ^ System.nanoTime();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("this JDK cannot read the kernel's random numbers", e);
        }
    }

    /** Java maps only as much as a file's size, which a device does not have. */
    private static MemorySegment map(Path device) throws IOException {
        MemorySegment page;
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) function(
                            "open",
                            FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
                            Linker.Option.firstVariadicArg(2))
                    .invokeExact(arena.allocateFrom(device.toString()), READ_ONLY_CLOSE_ON_EXEC);
            page = (MemorySegment) function(
                            "mmap",
                            FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG))
                    .invokeExact(MemorySegment.NULL, (long) SIZE_BYTES, PROT_READ, MAP_SHARED, descriptor, 0L);
            function("close", FunctionDescriptor.ofVoid(JAVA_INT)).invokeExact(descriptor);
        } catch (Throwable e) {
            throw new IllegalStateException("a native call failed", e);
        }
        if (page.address() == -1) {
            throw new IOException("it cannot be mapped");
        }
        return page.reinterpret(SIZE_BYTES);
    }
}
