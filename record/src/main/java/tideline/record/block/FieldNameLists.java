package tideline.record.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.record.column.ValueSyntax;

/**
 * Lists of field names, as they stand among a block's literals. An instance reads all of one block's. A name is spelt
 * once, after its length plus the count of names so far, and from then on is its number among them.
 */
final class FieldNameLists {
    /** In all of a block's lists together. Each becomes several objects, so its bytes alone would be a poor bound. */
    static final int MAX_LISTED = 1 << 19;

    final ByteReader in;
    private final byte[] text;
    private final List<String> known = new ArrayList<>();
    private int listed;
    private long listedBytes;

    /** @param in reads from {@code text} */
    FieldNameLists(byte[] text, ByteReader in) {
        this.text = text;
        this.in = in;
    }

    static final class Writer {
        final ByteWriter out;
        private final Map<String, Integer> known = new HashMap<>();

        Writer(ByteWriter out) {
            this.out = out;
        }

        void write(List<String> names) {
            out.varLong(names.size());
            names.forEach(this::write);
        }

        void write(String name) {
            int count = known.size();
            if (known.putIfAbsent(name, count) instanceof Integer number) {
                out.varLong(number);
            } else {
                byte[] bytes = utf8(name);
                out.varLong((long) count + bytes.length).raw(bytes);
            }
        }
    }

    List<String> readList() {
        String[] names = new String[(int) in.upTo(Math.min(in.remaining(), MAX_LISTED - listed))];
        listed += names.length;
        Arrays.setAll(names, _ -> read());
        return List.of(names);
    }

    String read() {
        int number = (int) in.upTo(Block.MAX_BYTES + (long) known.size());
        String name = number < known.size() ? known.get(number) : readNew(number - known.size());
        // Each mention may have to be compared with another, so a long name must not be cheap to repeat.
        listedBytes += name.length();
        MalformedException.unless(listedBytes <= Block.MAX_BYTES, "names are too long");
        return name;
    }

    private String readNew(int length) {
        int offset = in.skip(length);
        MalformedException.unless(ValueSyntax.isUtf8(text, offset, length), "name is not UTF-8");
        known.add(new String(text, offset, length, UTF_8));
        return known.getLast();
    }

    /** What a write's names add to {@link Block#rawBytes}. */
    static long rawBytes(List<String> names) {
        long total = 0;
        for (int i = 0; i < names.size(); i++) {
            total += DecodedBlock.FIELD_BYTES + names.get(i).length();
        }
        return total;
    }

    /** Refuses half a surrogate pair, which {@link String#getBytes} would quietly turn into another name or id. */
    static byte[] utf8(String name) {
        byte[] bytes = name.getBytes(UTF_8);
        for (int i = 0; i < name.length(); i++) {
            if (Character.isSurrogate(name.charAt(i))) {
                MalformedException.unless(new String(bytes, UTF_8).equals(name), "unpaired surrogate");
                break;
            }
        }
        return bytes;
    }
}
