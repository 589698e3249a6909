package tideline.record.column;

import tideline.record.column.TextWriter.Style;

/** Decides whether a column suits a {@link TemplateColumn}, and writes it. */
final class TemplateWriter {
    private static final int MAX_MEAN_LENGTH = 2048;

    /** How many new templates to put up with at first, before half the values must fit a known one. */
    private static final int PATIENCE = 24;

    /** Beyond the first few, a hole has to be filled this often on average to repay its own bytes and time. */
    private static final int LEAST_MEAN_FILLS = 32;

    /** Where holes cost more bytes than this for each value, the values may be cheaper whole. */
    private static final int DEAR_BYTES = 4;

    /** They are not, if none has recurred among this many. */
    private static final int SAMPLE = 512;

    private final long[] values;
    private final long[] templateOfValue;
    private final TextWriter writer;

    private TemplateWriter(long[] values, TextWriter writer) {
        this.values = values;
        this.templateOfValue = new long[values.length];
        this.writer = writer;
    }

    /** Writes nothing, and returns false, if the values have too little in common. */
    static boolean tryWrite(long[] values, int[] rows, TextWriter writer) {
        return TextSlices.totalLength(values) <= (long) MAX_MEAN_LENGTH * values.length
                && new TemplateWriter(values, writer).tryWrite(rows);
    }

    private boolean tryWrite(int[] rows) {
        int packedBefore = writer.packer.out.size();
        int literalsBefore = writer.literals.size();
        if (!tryWithHoles(rows)) {
            return false;
        }
        int spentBytes = writer.packer.out.size() - packedBefore;
        if (spentBytes <= DEAR_BYTES * values.length) {
            return true;
        }
        TextDictionary distinct = new TextDictionary(Math.min(values.length, SAMPLE));
        if (!areCheaperWhole(distinct, spentBytes)) {
            return true;
        }
        writer.packer.out.truncate(packedBefore);
        writer.literals.truncate(literalsBefore);
        return tryWhole(distinct);
    }

    private boolean tryWithHoles(int[] rows) {
        TemplateTable table = new TemplateTable(writer.text, values.length);
        for (int i = 0; i < values.length; i++) {
            writer.fetchAhead(values, i);
            int known = table.size();
            templateOfValue[i] = table.add(values[i], rows[i]);
            if (templateOfValue[i] < 0 || (table.size() > known && isUnpromising(table, i + 1))) {
                return false;
            }
        }
        if (!writer.begin(Style.TEMPLATES, (long) table.size() + table.holes(), table.numbers())) {
            return false;
        }
        writeChoices(table.sizes());
        table.writeTo(writer);
        return true;
    }

    /** A UUID in an object often refers to one of a few things, which shows only in a column of its own. */
    private boolean isUnpromising(TemplateTable table, int seen) {
        long expectedNumbers = table.numbers() * values.length / seen;
        return table.size() > Math.min(PATIENCE + seen / 2, values.length / 2)
                || table.holes() > TemplateCutter.MAX_HOLES + expectedNumbers / LEAST_MEAN_FILLS
                || table.lastEnclosesHex();
    }

    /** Reckons five bits for a character among the literals. */
    private boolean areCheaperWhole(TextDictionary distinct, int bytesToBeat) {
        long textBits = 0;
        for (int i = 0; i < values.length; i++) {
            int known = distinct.size();
            templateOfValue[i] = distinct.add(writer.text, values[i]);
            textBits += distinct.size() > known ? 5L * TextSlices.length(values[i]) : 0;
            long bits = textBits + (long) values.length * BitWriter.widthOf(known);
            if (bits >= 8L * bytesToBeat || (i == SAMPLE && distinct.size() > i)) {
                return false;
            }
        }
        return true;
    }

    /** Each distinct value is a template with no holes, and so needs no size. */
    private boolean tryWhole(TextDictionary distinct) {
        if (!writer.begin(Style.TEMPLATES, distinct.size(), 0)) {
            return false;
        }
        writeChoices(new long[distinct.size()]);
        for (long value : distinct.entries()) {
            writer.literal(writer.text, value);
        }
        return true;
    }

    private void writeChoices(long[] sizes) {
        writer.packer.out.varLong(sizes.length);
        if (sizes.length > 1) {
            writer.packer.numbers(templateOfValue);
            writer.packer.numbers(sizes);
        }
    }
}
