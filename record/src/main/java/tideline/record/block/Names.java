package tideline.record.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import tideline.clock.ByteReader;
import tideline.clock.ByteWriter;
import tideline.clock.MalformedException;

/** Lists of field names, as they stand among a block's literals. An instance reads all of one block's. */
final class Names {
    /** In all of a block's lists together. Each becomes several objects, so its bytes alone would be a poor bound. */
    static final int MAX_LISTED = 1 << 19;

    final ByteReader in;
    private final byte[] text;
    private int listed;

    /** @param in reads from {@code text} */
    Names(byte[] text, ByteReader in) {
        this.text = text;
        this.in = in;
    }

    static void write(List<String> names, ByteWriter out) {
        out.list(names, (name, to) -> to.sized(utf8(name)));
    }

    List<String> read() {
        String[] names = new String[(int) in.upTo(Math.min(in.remaining(), MAX_LISTED - listed))];
        listed += names.length;
        for (int i = 0; i < names.length; i++) {
            int length = in.count(1);
            int offset = in.skip(length);
            MalformedException.unless(Syntax.isUtf8(text, offset, length), "name is not UTF-8");
            names[i] = new String(text, offset, length, UTF_8);
        }
        return List.of(names);
    }

    /** What a write's names add to {@link Block#rawBytes}. */
    static long rawBytes(List<String> names) {
        long total = 0;
        for (int i = 0; i < names.size(); i++) {
            total += Batch.FIELD_BYTES + names.get(i).length();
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
