package tideline.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.Stream;

/**
 * How far the tag of a write is ahead of its history entry's. That is one tick, unless the write is too large for a block and
 * is made as several copies. Its client is then given the last copy's tag, and its entry has a field that counts them.
 */
public final class EntryTicks {
    private static final String FIELD = "ticks";

    private EntryTicks() {}

    /** A write that is followed by so many copies of the next edit. It stays as it is, unless it is that edit's entry. */
    public static Write before(Write write, int copies) {
        if (copies == 1 || write.op() != Op.PUT || !write.key().collection().equals(Key.HISTORY)) {
            return write;
        }
        List<Field> fields = Stream.concat(
                        write.fields().stream(), Stream.of(Field.of(FIELD, Integer.toString(copies))))
                .toList();
        return new Write(
                write.tag(),
                write.stamp(),
                write.op(),
                write.merge(),
                write.key(),
                fields,
                write.replaces(),
                write.isSparing(),
                write.author());
    }

    public static int in(List<Field> entry) {
        for (Field field : entry) {
            if (field.name().equals(FIELD)
                    && field.json() instanceof byte[] json
                    && new String(json, UTF_8).matches("[0-9]{1,9}")) {
                return Integer.parseInt(new String(json, UTF_8));
            }
        }
        return 1;
    }
}
