package tideline.record.column;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;

/**
 * A column of objects, or of arrays, that fit no few templates: their lengths vary, their members come and go, or they
 * hold free text. It has a count of members for each value, a <i>label</i> for each member, and a column of values for
 * each label. A label is a member's name with its colon. The members of arrays all have the empty label.
 */
final class MemberColumn extends TextColumn {
    private static final int MAX_LABELS = 1 << 12;

    private final char opener;
    private final long[] labels;
    private final TextColumn[] columns;
    private final NumberReader memberCounts;
    private final NumberReader labelOfMember;

    MemberColumn(int count, ValueKind valueKind, TextReader reader) {
        super(reader);
        opener = reader.unpacker.in.bool() ? '{' : '[';
        labels = new long[(int) reader.unpacker.in.upTo(MAX_LABELS)];
        columns = new TextColumn[labels.length];
        int members = reader.count();
        reader.spend(labels.length, 2L * members);
        memberCounts = reader.unpacker.numbers(count);
        labelOfMember = reader.unpacker.numbers(members);
        for (int label = 0, left = members; label < labels.length; label++) {
            labels[label] = reader.literal();
            requireRoomForAValue(labels[label], valueKind);
            int size = (int) reader.unpacker.in.upTo(left);
            columns[label] = reader.open(size, valueKind);
            left -= size;
        }
    }

    /** Writes nothing, and returns false, unless all are objects or all are arrays, with few labels among them. */
    static boolean tryWrite(long[] values, int[] rows, TextWriter writer) {
        Splitter splitter = new Splitter(writer.text, writer.text[TextSlices.offset(values[0])]);
        long[] memberCounts = new long[values.length];
        for (int i = 0; i < values.length; i++) {
            long before = splitter.labelOfMember.size();
            if (!splitter.split(values[i], rows[i]) || splitter.labels.size() > MAX_LABELS) {
                return false;
            }
            memberCounts[i] = splitter.labelOfMember.size() - before;
        }
        int labels = splitter.labels.size();
        int members = splitter.labelOfMember.size();
        if (TextWriter.LEAST_TO_STYLE * labels > members
                || !writer.begin(TextWriter.Style.MEMBERS, labels, 2L * members)) {
            return false;
        }
        writer.packer.out.bool(splitter.opener == '{').varLong(labels).varLong(members);
        writer.packer.numbers(memberCounts);
        writer.packer.numbers(splitter.labelOfMember.toLongArray());
        for (int label = 0; label < labels; label++) {
            writer.literal(writer.text, splitter.labels.entry(label));
            writer.packer.out.varLong(splitter.columns.get(label).size());
            writer.write(splitter.columns.get(label));
        }
        return true;
    }

    @Override
    public void append(int row) {
        out.append(opener);
        for (int left = memberCounts.below(Integer.MAX_VALUE); left > 0; left--) {
            int label = labelOfMember.below(labels.length);
            out.append(out.literalText, labels[label]);
            int start = out.end();
            columns[label].append(row);
            MalformedException.unless(out.end() > start, "a member has no value");
            if (left > 1) {
                out.append(',');
            }
        }
        out.append(closerOf(opener));
    }

    /** With no quote after it, an empty array is legal only where any value would be. */
    private void requireRoomForAValue(long label, ValueKind valueKind) {
        ByteWriter probe = new ByteWriter().oneByte(opener);
        probe.raw(out.literalText, TextSlices.offset(label), TextSlices.length(label));
        probe.oneByte('[').oneByte(']').oneByte(closerOf(opener));
        valueKind.require(probe.buffer(), 0, probe.size());
    }

    private static char closerOf(int opener) {
        return opener == '{' ? '}' : ']';
    }

    /** Cuts values at their outermost commas and colons. Whatever the bytes, the pieces add up to them again. */
    private static final class Splitter {
        final byte[] text;
        final byte opener;
        final TextDictionary labels;
        final LongArrayList labelOfMember = new LongArrayList();
        final List<TextCells> columns = new ArrayList<>();

        Splitter(byte[] text, byte opener) {
            this.text = text;
            this.opener = opener;
            this.labels = new TextDictionary(8);
        }

        boolean split(long value, int row) {
            int first = TextSlices.offset(value) + 1;
            int last = TextSlices.end(value) - 1;
            boolean brackets = opener == '{' || opener == '[';
            if (!brackets || last < first || text[first - 1] != opener || text[last] != closerOf(opener)) {
                return false;
            }
            for (int start = first, end; start <= last && first < last; start = end + 1) {
                int valueStart = opener == '{' ? find(':', start, last) + 1 : start;
                end = find(',', valueStart, last);
                if (isBlank(valueStart, end)) {
                    return false;
                }
                add(TextSlices.of(start, valueStart - start), TextSlices.of(valueStart, end - valueStart), row);
            }
            return true;
        }

        private void add(long label, long value, int row) {
            int number = labels.add(text, label);
            if (number == columns.size()) {
                columns.add(new TextCells(0));
            }
            labelOfMember.addLong(number);
            columns.get(number).add(value, row);
        }

        /** The first such character that is in no string and no brackets, or else the limit. */
        private int find(char wanted, int from, int limit) {
            for (int at = from, depth = 0; at < limit; ) {
                byte next = text[at];
                if (next == wanted && depth == 0) {
                    return at;
                }
                depth += next == '{' || next == '[' ? 1 : next == '}' || next == ']' ? -1 : 0;
                at = next == '"' ? ValueSyntax.string(text, at, limit) : at + 1;
            }
            return limit;
        }

        private boolean isBlank(int from, int to) {
            return ValueSyntax.spaces(text, from, to) >= to;
        }
    }
}
