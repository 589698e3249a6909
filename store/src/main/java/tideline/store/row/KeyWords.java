package tideline.store.row;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads keys eight bytes at a time, as longs whose unsigned order is that of the bytes. */
public final class KeyWords {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private KeyWords() {}

    /** Zeros stand in for whatever lies at or after {@code end}. */
    public static long at(byte[] bytes, int at, int end) {
        int left = end - at;
        if (left <= 0) {
            return 0;
        }
        long word = at + Long.BYTES <= bytes.length ? (long) LONGS.get(bytes, at) : nearEnd(bytes, at);
        return left >= Long.BYTES ? word : word & ~(-1L >>> (left * Byte.SIZE));
    }

    private static long nearEnd(byte[] bytes, int at) {
        long word = 0;
        for (int i = at; i < at + Long.BYTES; i++) {
            word = word << Byte.SIZE | (i < bytes.length ? bytes[i] & 0xff : 0);
        }
        return word;
    }
}
