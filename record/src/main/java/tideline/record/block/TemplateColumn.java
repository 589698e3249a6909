package tideline.record.block;

/**
 * A column whose values fit a few {@link Template}s: numbers, dates, coded ids, UUIDs, words from a short list, and
 * objects made of such things. It holds which template each value fits, and then each template with its holes.
 */
final class TemplateColumn extends TextColumn {
    private static final int MAX_MEAN_LENGTH = 2048;

    /** How many new templates to put up with at first, before half the values must fit a known one. */
    private static final int PATIENCE = 24;

    /** Beyond the first few, a hole has to be filled this often on average to repay its own bytes and time. */
    private static final int LEAST_MEAN_FILLS = 32;

    private final Numbers templateOfValue;
    private final TextColumn[] templates;

    private TemplateColumn(Numbers templateOfValue, TextColumn[] templates, TextReader reader) {
        super(reader);
        this.templateOfValue = templateOfValue;
        this.templates = templates;
    }

    static TextColumn open(int count, Content content, TextReader reader) {
        int templateCount = (int) reader.unpacker.in.upTo(count);
        reader.spend(templateCount, 0);
        if (templateCount == 1) {
            return Template.open(count, content, reader);
        }
        Numbers templateOfValue = reader.unpacker.numbers(count);
        Numbers sizes = reader.unpacker.numbers(templateCount);
        TextColumn[] templates = new TextColumn[templateCount];
        for (int i = 0; i < templateCount; i++) {
            templates[i] = Template.open(sizes.below(count + 1), content, reader);
        }
        return new TemplateColumn(templateOfValue, templates, reader);
    }

    /** Writes nothing, and returns false, if the values have too little in common. */
    static boolean tryWrite(long[] values, int[] rows, TextWriter writer) {
        if (Slices.totalLength(values) > (long) MAX_MEAN_LENGTH * values.length) {
            return false;
        }
        TemplateTable table = new TemplateTable(writer.text, values.length);
        long[] templateOfValue = new long[values.length];
        for (int i = 0; i < values.length; i++) {
            writer.fetchAhead(values, i);
            int known = table.size();
            templateOfValue[i] = table.add(values[i], rows[i]);
            if (templateOfValue[i] < 0 || (table.size() > known && hasTooMany(table, i + 1, values.length))) {
                return false;
            }
        }
        if (!writer.begin(TextWriter.Style.TEMPLATES, (long) table.size() + table.holes(), table.numbers())) {
            return false;
        }
        writer.packer.out.varLong(table.size());
        if (table.size() > 1) {
            writer.packer.numbers(templateOfValue);
            writer.packer.numbers(table.sizes());
        }
        table.writeTo(writer);
        return true;
    }

    @Override
    void append(int row) {
        templates[templateOfValue.below(templates.length)].append(row);
    }

    private static boolean hasTooMany(TemplateTable table, int seen, int total) {
        long expectedNumbers = table.numbers() * total / seen;
        return table.size() > Math.min(PATIENCE + seen / 2, total / 2)
                || table.holes() > TemplateCutter.MAX_HOLES + expectedNumbers / LEAST_MEAN_FILLS;
    }
}
