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
 * @param hasAuthor whether the write has one more cell after its values, with its byline
 */
public record WriteShape(String collection, Op op, Merge merge, List<String> names, boolean hasAuthor) {
    /** Added to the byte that gives the merge rule, so a block of anonymous writes is as earlier releases made it. */
    private static final int HAS_AUTHOR = 2;

    static WriteShape of(Write write) {
        return new WriteShape(
                write.key().collection(),
                write.op(),
                write.merge(),
                write.fields().stream().map(Field::name).toList(),
                write.byline() != null);
    }

    boolean describes(Write write) {
        List<Field> fields = write.fields();
        if (op != write.op()
                || merge != write.merge()
                || names.size() != fields.size()
                || hasAuthor != (write.byline() != null)) {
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
                op != Op.DELETE
                        || names.stream()
                                .allMatch(name -> PartName.parse(name) instanceof PartName part
                                        && part.kind().isMark()),
                "a delete carries fields");
        MalformedException.unless(new HashSet<>(names).size() == names.size(), "a field is named twice");
    }

    void writeTo(FieldNameLists.Writer writer) {
        writer.write(collection);
        writer.out.oneByte(op.ordinal()).oneByte(merge.ordinal() + (hasAuthor ? HAS_AUTHOR : 0));
        writer.write(names);
    }

    static WriteShape readFrom(FieldNameLists names) {
        String collection = names.read();
        Op op = Op.values()[(int) names.in.upTo(Op.values().length - 1)];
        int rule = (int) names.in.upTo(HAS_AUTHOR + Merge.values().length - 1L);
        Merge merge = Merge.values()[rule % HAS_AUTHOR];
        WriteShape shape = new WriteShape(collection, op, merge, names.readList(), rule >= HAS_AUTHOR);
        shape.check();
        return shape;
    }
}
