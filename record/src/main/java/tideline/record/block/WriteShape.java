package tideline.record.block;

import java.util.HashSet;
import java.util.List;
import tideline.base.bytes.MalformedException;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.update.PartName;

/**
 * What a write has in common with many others. A block lists each of its shapes once, and so needs no schema.
 *
 * @param names those of the write's fields, in the order in which it gave them
 * @param hasAuthor whether the write has one more cell after its values, with the name of its user
 */
public record WriteShape(
        String collection, Op op, Merge merge, List<String> names, boolean isSparing, boolean hasAuthor) {
    /** In place of the merge, for a {@code keep} write that is sparing. */
    private static final int SPARING_CODE = 2;

    /** Added to that code, so that anonymous writes take no more room for it. */
    private static final int HAS_AUTHOR = 4;

    /** Added too if a name is a part's. It tells a reader nothing, but makes release 0.4.0 refuse what it would show as fields. */
    private static final int HAS_PARTS = 8;

    public WriteShape(String collection, Op op, Merge merge, List<String> names) {
        this(collection, op, merge, names, false, false);
    }

    static WriteShape of(Write write) {
        return new WriteShape(
                write.key().collection(),
                write.op(),
                write.merge(),
                write.fields().stream().map(Field::name).toList(),
                write.isSparing(),
                write.author() != null);
    }

    boolean describes(Write write) {
        List<Field> fields = write.fields();
        if (op != write.op()
                || merge != write.merge()
                || isSparing != write.isSparing()
                || hasAuthor != (write.author() != null)
                || names.size() != fields.size()) {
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
        return DecodedBlock.ROW_BYTES
                + collection.length()
                + FieldNameLists.rawBytes(names)
                + (hasAuthor ? DecodedBlock.FIELD_BYTES : 0);
    }

    void check() {
        MalformedException.unless(Key.isStoredCollection(collection), "illegal collection name");
        MalformedException.unless(
                op != Op.DELETE || names.stream().allMatch(PartName::isMark), "a delete carries fields");
        MalformedException.unless(!isSparing || merge == Merge.KEEP, "a latest write is sparing");
        MalformedException.unless(new HashSet<>(names).size() == names.size(), "a field is named twice");
    }

    void writeTo(FieldNameLists.Writer writer) {
        writer.write(collection);
        int code = isSparing ? SPARING_CODE : merge.ordinal();
        code += names.stream().anyMatch(name -> PartName.parse(name) != null) ? HAS_PARTS : 0;
        writer.out.oneByte(op.ordinal()).oneByte(hasAuthor ? code + HAS_AUTHOR : code);
        writer.write(names);
    }

    static WriteShape readFrom(FieldNameLists names) {
        String collection = names.read();
        Op op = Op.values()[(int) names.in.upTo(Op.values().length - 1)];
        int rule = (int) names.in.upTo(HAS_PARTS + HAS_AUTHOR + SPARING_CODE) % HAS_PARTS;
        int code = rule % HAS_AUTHOR;
        MalformedException.unless(code <= SPARING_CODE, "unknown merge rule");
        Merge merge = code == SPARING_CODE ? Merge.KEEP : Merge.values()[code];
        WriteShape shape =
                new WriteShape(collection, op, merge, names.readList(), code == SPARING_CODE, rule >= HAS_AUTHOR);
        shape.check();
        return shape;
    }
}
