package tideline.record.column;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The distinct templates of a column that is being written, each with the numbers cut from the values that fit it. */
final class TemplateTable {
    private static final int FIRST_CAPACITY = 32;

    private final TemplateCutter cutter;
    private final int valueCount;
    private final TextDictionary templates = new TextDictionary(4);
    private final List<Fills> fills = new ArrayList<>();
    private int last = -1;
    private int added;
    private int holes;
    private long numbers;

    TemplateTable(byte[] text, int valueCount) {
        this.cutter = new TemplateCutter(text);
        this.valueCount = valueCount;
    }

    /** Returns the number of the value's template, or -1 if it can have none. */
    int add(long value, int row) {
        if (!cutter.cut(value)) {
            return -1;
        }
        if (last < 0 || !TextSlices.equal(cutter.templateText, cutter.template(), templates.entry(last))) {
            last = templates.add(cutter.templateText, cutter.template());
            if (last == fills.size()) {
                fills.add(new Fills(Arrays.copyOf(cutter.marks, cutter.holeCount)));
                holes += cutter.holeCount;
                cutter.keepTemplate();
            }
        }
        added++;
        numbers += cutter.holeCount;
        fills.get(last).add(row);
        return last;
    }

    int size() {
        return fills.size();
    }

    /** In all templates together. */
    int holes() {
        return holes;
    }

    /** In all values together. */
    long numbers() {
        return numbers;
    }

    /** Whether the last value is an object or an array with a UUID or the like in it. */
    boolean lastEnclosesHex() {
        byte first = cutter.templateText[TextSlices.offset(templates.entry(last))];
        boolean hex = false;
        for (byte mark : fills.get(last).marks) {
            hex |= mark == TemplateHole.LOWER_HEX || mark == TemplateHole.UPPER_HEX;
        }
        return hex && (first == '{' || first == '[');
    }

    /** How many values fit each template. */
    long[] sizes() {
        return fills.stream().mapToLong(each -> each.size).toArray();
    }

    void writeTo(TextWriter writer) {
        for (int template = 0; template < size(); template++) {
            writer.literal(cutter.templateText, templates.entry(template));
            fills.get(template).writeTo(writer);
        }
    }

    /** What fills one template: a column of numbers, and one of their widths, for each hole. */
    private final class Fills {
        private final byte[] marks;
        private final long[][] numbers;
        private final byte[][] widths;
        private int[] rows = {};
        private int size;

        Fills(byte[] marks) {
            this.marks = marks;
            this.numbers = new long[marks.length][0];
            this.widths = new byte[marks.length][0];
        }

        void add(int row) {
            if (marks.length > 0) {
                if (size == rows.length) {
                    grow();
                }
                rows[size] = row;
            }
            for (int hole = 0; hole < marks.length; hole++) {
                numbers[hole][size] = cutter.numbers[hole];
                widths[hole][size] = cutter.widths[hole];
            }
            size++;
        }

        void writeTo(TextWriter writer) {
            if (marks.length > 0 && size < rows.length) {
                resize(size);
            }
            for (int hole = 0; hole < marks.length; hole++) {
                if (marks[hole] == TemplateHole.DECIMAL) {
                    TemplateHole.writeWidth(numbers[hole], widths[hole], writer.packer);
                }
                NumberSeries.write(numbers[hole], rows, writer.origins, writer.packer);
            }
        }

        /** To the size that its share so far suggests, which is exact for a column with one template. */
        private void grow() {
            int expected = size == 0 ? FIRST_CAPACITY : (int) ((size + 1L) * valueCount / added) + size / 2;
            resize(Math.min(expected, size + 1 + valueCount - added));
        }

        private void resize(int capacity) {
            rows = Arrays.copyOf(rows, capacity);
            for (int hole = 0; hole < marks.length; hole++) {
                numbers[hole] = Arrays.copyOf(numbers[hole], capacity);
                widths[hole] = Arrays.copyOf(widths[hole], capacity);
            }
        }
    }
}
