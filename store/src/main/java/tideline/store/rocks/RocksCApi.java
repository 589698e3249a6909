package tideline.store.rocks;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Collections;
import org.rocksdb.RocksDB;

/** Reaches RocksDB's C API, which its Java library contains but does not expose. Pointers and sizes are longs. */
@SuppressWarnings("restricted")
final class RocksCApi {
    /** All of memory, so that a pointer is an offset. */
    static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final Linker LINKER = Linker.nativeLinker();
    private static final SymbolLookup SYMBOLS = SymbolLookup.loaderLookup().or(LINKER.defaultLookup());

    static {
        RocksDB.loadLibrary();
    }

    private RocksCApi() {}

    static boolean has(String name) {
        return SYMBOLS.find(name).isPresent();
    }

    static long addressOf(String name) {
        return SYMBOLS.findOrThrow(name).address();
    }

    static MethodHandle function(String name, int arguments, Linker.Option... options) {
        return LINKER.downcallHandle(
                SYMBOLS.findOrThrow(name), FunctionDescriptor.of(JAVA_LONG, longs(arguments)), options);
    }

    static MethodHandle procedure(String name, int arguments) {
        return LINKER.downcallHandle(SYMBOLS.findOrThrow(name), FunctionDescriptor.ofVoid(longs(arguments)));
    }

    /** For a call that is made too seldom for its cost to matter. */
    static Object call(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("a native call failed", e);
        }
    }

    /** A C function pointer to a static method that takes longs and ints, returns a long and never throws. */
    static long pointerTo(MethodHandles.Lookup owner, String name, Class<?>... parameters) {
        MemoryLayout[] layouts = new MemoryLayout[parameters.length];
        for (int i = 0; i < layouts.length; i++) {
            layouts[i] = parameters[i] == int.class ? ValueLayout.JAVA_INT : JAVA_LONG;
        }
        try {
            MethodHandle method =
                    owner.findStatic(owner.lookupClass(), name, MethodType.methodType(long.class, parameters));
            return LINKER.upcallStub(method, FunctionDescriptor.of(JAVA_LONG, layouts), Arena.global())
                    .address();
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException(name, e);
        }
    }

    private static MemoryLayout[] longs(int count) {
        return Collections.nCopies(count, JAVA_LONG).toArray(MemoryLayout[]::new);
    }
}
