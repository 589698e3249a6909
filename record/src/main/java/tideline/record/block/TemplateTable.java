package tideline.record.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tideline.clock.LongTable;
import tideline.record.block.TextWriter.Style;

/**
 * Writes a {@link TemplateColumn}. It gathers the column's distinct templates, each with the numbers cut from the values
 * that fit it, and gives up as soon as they seem to have too little in common.
 */
final class TemplateTable {
    private static final int MAX_MEAN_LENGTH = 2048;

    /** How many new templates to put up with at first, before half the values must fit a known one. */
    private static final int PATIENCE = 24;

    /** Beyond the first few, a hole has to be filled this often on average to repay its own bytes and time. */
    private static final int LEAST_MEAN_FILLS = 32;

    private static final int FIRST_CAPACITY = 32;

    private final TemplateCutter cutter;
    private final int mostValues;
    private final LongTable numberByHash = new LongTable(4);
    private final List<Fills> fills = new ArrayList<>();

    /** Empty while there is one template. */
    private long[] templateOfValue = {};

    private int last = -1;
    private int added;
    private int holeCount;
    private long numberCount;
    private long totalLength;
    private boolean givenUp;

    TemplateTable(byte[] text, int mostValues) {
        this.cutter = new TemplateCutter(text);
        this.mostValues = mostValues;
    }

    void add(long value, int row) {
        totalLength += Slices.length(value);
        givenUp = givenUp || totalLength > (long) MAX_MEAN_LENGTH * (added + PATIENCE) || !cutter.cut(value);
        if (givenUp) {
            return;
        }
        added++;
        numberCount += cutter.template.holeCount();
        if (last < 0 || !cutter.template.matches(fills.get(last).template)) {
            switchTemplate();
        }
        if (last > 0) {
            templateOfValue[added - 1] = last;
        }
        fills.get(last).add(row);
    }

    /** Writes nothing, and returns false, if templates do not suit the column. */
    boolean tryWrite(TextWriter writer) {
        int count = fills.size();
        if (givenUp || 2 * count > added || !writer.begin(Style.TEMPLATES, (long) count + holeCount, numberCount)) {
            return false;
        }
        writer.packer.out.varLong(count);
        if (count > 1) {
            writer.packer.numbers(added == mostValues ? templateOfValue : Arrays.copyOf(templateOfValue, added));
            writer.packer.numbers(fills.stream().mapToLong(each -> each.size).toArray());
        }
        fills.forEach(each -> each.writeTo(writer));
        return true;
    }

    private void switchTemplate() {
        long hash = cutter.template.hash();
        last = (int) numberByHash.get(hash) - 1;
        if (last >= 0) {
            givenUp = !cutter.template.matches(fills.get(last).template);
            return;
        }
        last = fills.size();
        numberByHash.raise(hash, last + 1L);
        fills.add(new Fills(cutter.template.copy()));
        holeCount += cutter.template.holeCount();
        if (last == 1) {
            templateOfValue = new long[mostValues];
        }
        long expectedNumbers = numberCount * mostValues / added;
        givenUp = cutter.template.hasFalseMark() || fills.size() > PATIENCE + added / 2
                || holeCount > TemplateCutter.MAX_HOLES + expectedNumbers / LEAST_MEAN_FILLS;
    }

    /** What fills one template: a column of numbers, and one of their widths, for each hole. */
    private final class Fills {
        private final Cut template;
        private final long[][] numbers;
        private final byte[][] widths;
        private int[] rows = {};
        private int size;

        Fills(Cut template) {
            this.template = template;
            this.numbers = new long[template.holeCount()][0];
            this.widths = new byte[template.holeCount()][0];
        }

        void add(int row) {
            if (numbers.length > 0) {
                if (size == rows.length) {
                    long expected = (size + 1L) * mostValues / added;
                    resize(Math.min(
                            size == 0 ? FIRST_CAPACITY : (int) expected + size / 2, size + 1 + mostValues - added));
                }
                rows[size] = row;
            }
            for (int hole = 0; hole < numbers.length; hole++) {
                numbers[hole][size] = cutter.numbers[hole];
                widths[hole][size] = cutter.widths[hole];
            }
            size++;
        }

        void writeTo(TextWriter writer) {
            template.writeTo(writer);
            if (numbers.length > 0 && size < rows.length) {
                resize(size);
            }
            for (int hole = 0; hole < numbers.length; hole++) {
                if (template.mark(hole) == Hole.DECIMAL) {
                    Hole.writeWidth(numbers[hole], widths[hole], writer.packer);
                }
                Series.write(numbers[hole], rows, writer.origins, writer.packer);
            }
        }

        private void resize(int capacity) {
            rows = Arrays.copyOf(rows, capacity);
            for (int hole = 0; hole < numbers.length; hole++) {
                numbers[hole] = Arrays.copyOf(numbers[hole], capacity);
                widths[hole] = Arrays.copyOf(widths[hole], capacity);
            }
        }
    }
}
