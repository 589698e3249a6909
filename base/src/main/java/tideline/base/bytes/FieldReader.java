package tideline.base.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads what a {@link FieldWriter} wrote, in any order, and skips the fields that nobody asks for. Bad input throws
 * {@link MalformedException}.
 *
 * <p>It keeps no index, so that a frame of a million unknown fields costs no memory. Each call passes over all the fields.
 */
public final class FieldReader {
    private final byte[] bytes;

    /** Takes all that remains in the source. */
    public FieldReader(ByteReader source) {
        bytes = source.raw(source.remaining());
    }

    /** Any 64 bits, such as a random id. Zero if the field is missing. */
    public long number(int field) {
        return find(2L * field, 1, ByteReader::varLong).stream().findFirst().orElse(0L);
    }

    /** From 0 to {@code max} inclusive. */
    public long numberUpTo(int field, long max) {
        long value = number(field);
        MalformedException.unless(value >= 0 && value <= max, "number out of range");
        return value;
    }

    public boolean flag(int field) {
        return numberUpTo(field, 1) == 1;
    }

    /** Empty if the field is missing, as is the next. */
    public byte[] bytes(int field) {
        return optional(field, in -> in.raw(in.remaining())).orElse(new byte[0]);
    }

    public String string(int field) {
        return new String(bytes(field), UTF_8);
    }

    /** The field must be there, and {@code read} must take all of it. */
    public <T> T value(int field, Function<ByteReader, T> read) {
        return optional(field, read).orElseThrow(() -> new MalformedException("field " + field + " is missing"));
    }

    public <T> Optional<T> optional(int field, Function<ByteReader, T> read) {
        return values(field, 1, read).stream().findFirst();
    }

    public <T> List<T> values(int field, int most, Function<ByteReader, T> read) {
        return find(2L * field + 1, most, in -> {
            int length = in.count(1);
            ByteReader inner = new ByteReader(bytes, in.skip(length), length);
            T value = read.apply(inner);
            inner.expectEnd();
            return value;
        });
    }

    public <T> List<T> groups(int field, int most, Function<FieldReader, T> read) {
        return values(field, most, in -> read.apply(new FieldReader(in)));
    }

    /** Reads up to the first byte of a field's first value, which need not be whole. False if there is no such field. */
    public static boolean skipToBytesOf(int field, ByteReader in) {
        boolean isFound = skipTo(2L * field + 1, in);
        if (isFound) {
            in.varLong();
        }
        return isFound;
    }

    private <T> List<T> find(long wantedKey, int most, Function<ByteReader, T> read) {
        List<T> found = new ArrayList<>();
        for (ByteReader in = new ByteReader(bytes); skipTo(wantedKey, in); ) {
            MalformedException.unless(found.size() < most, "a field is repeated too often");
            found.add(read.apply(in));
        }
        return found;
    }

    private static boolean skipTo(long wantedKey, ByteReader in) {
        while (in.remaining() > 0) {
            long key = in.varLong();
            if (key == wantedKey) {
                return true;
            } else if (key % 2 == 0) {
                in.varLong();
            } else {
                in.skip(in.count(1));
            }
        }
        return false;
    }
}
