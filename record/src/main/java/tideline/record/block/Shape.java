package tideline.record.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashSet;
import java.util.List;
import tideline.clock.MalformedException;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;

/**
 * What a write has in common with many others. A block lists each of its shapes once, and so needs no schema.
 *
 * @param names those of the write's fields, in the order in which it gave them
 */
public record Shape(String collection, Op op, Merge merge, List<String> names) {
    static Shape of(Write write) {
        return new Shape(
                write.key().collection(),
                write.op(),
                write.merge(),
                write.fields().stream().map(Field::name).toList());
    }

    boolean describes(Write write) {
        List<Field> fields = write.fields();
        if (op != write.op() || merge != write.merge() || names.size() != fields.size()) {
            return false;
        }
        for (int i = 0; i < fields.size(); i++) {
            if (!names.get(i).equals(fields.get(i).name())) {
                return false;
            }
        }
        return collection.equals(write.key().collection());
    }

    /** What a write of this shape adds to {@link Block#rawBytes}, apart from its text and what it replaces. */
    long rawBytes() {
        return Batch.ROW_BYTES + collection.length() + Batch.rawBytesOfNames(names);
    }

    void check() {
        MalformedException.unless(Key.isCollection(collection), "illegal collection name");
        MalformedException.unless(op != Op.DELETE || names.isEmpty(), "a delete carries fields");
        MalformedException.unless(new HashSet<>(names).size() == names.size(), "a field is named twice");
    }

    /** Refuses half a surrogate pair, which {@link String#getBytes} would quietly turn into another name or id. */
    static byte[] utf8(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i))) {
                MalformedException.unless(new String(bytes, UTF_8).equals(text), "unpaired surrogate");
                break;
            }
        }
        return bytes;
    }
}
