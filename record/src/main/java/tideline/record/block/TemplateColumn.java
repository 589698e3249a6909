package tideline.record.block;

/**
 * A column whose values fit a few {@link Template}s: numbers, dates, coded ids, UUIDs, words from a short list, and
 * objects made of such things. It holds the templates, which one each value fits, and a {@link Series} for every hole.
 */
final class TemplateColumn {
    private static final int MAX_MEAN_LENGTH = 2048;

    /** How many new templates to put up with at first, before half the values must fit a known one. */
    private static final int PATIENCE = 24;

    private TemplateColumn() {}

    /** Writes nothing, and returns false, if the values have too little in common. */
    static boolean tryWrite(long[] values, int[] rows, TextWriter writer) {
        long totalLength = Slices.totalLength(values);
        if (totalLength > (long) MAX_MEAN_LENGTH * values.length) {
            return false;
        }
        TemplateCutter cutter = new TemplateCutter(writer.text, values.length, (int) totalLength);
        int[] templateOf = new int[values.length];
        int[] firstHoles = new int[values.length];
        for (int i = 0; i < values.length; i++) {
            firstHoles[i] = cutter.numbers.size();
            templateOf[i] = cutter.cut(values[i]);
            if (templateOf[i] < 0 || cutter.templates.size() > Math.min(PATIENCE + i / 2, values.length / 2)) {
                return false;
            }
        }
        long[] templates = cutter.templates.entries();
        writer.begin(TextWriter.Style.TEMPLATES);
        writer.packer.out.varLong(templates.length);
        writer.plain(cutter.templateText, templates);
        if (templates.length > 1) {
            writer.packer.numbers(templateOf);
        }
        int[][] groups = Groups.of(templateOf, templates.length);
        for (int t = 0; t < templates.length; t++) {
            int holeCount = new Template(cutter.templateText, templates[t]).holeCount();
            writeHoles(cutter, holeCount, Groups.select(firstHoles, groups[t]), Groups.select(rows, groups[t]), writer);
        }
        return true;
    }

    static long[] read(int[] rows, TextReader reader) {
        long[] templates = reader.plain((int) reader.unpacker.in.upTo(rows.length));
        int[][] groups = templates.length == 1
                ? new int[][] {Groups.all(rows.length)}
                : Groups.of(reader.unpacker.below(templates.length, rows.length), templates.length);
        long[] values = new long[rows.length];
        for (int t = 0; t < templates.length; t++) {
            Template template = new Template(reader.text, templates[t]);
            int[] memberRows = Groups.select(rows, groups[t]);
            Hole[] holes = new Hole[template.holeCount()];
            for (int hole = 0; hole < holes.length; hole++) {
                holes[hole] = Hole.read(memberRows, reader);
            }
            template.fill(holes, groups[t], values, reader);
        }
        return values;
    }

    private static void writeHoles(
            TemplateCutter cutter, int holeCount, int[] firstHoles, int[] rows, TextWriter writer) {
        long[] numbers = new long[rows.length];
        byte[] widths = new byte[rows.length];
        for (int hole = 0; hole < holeCount; hole++) {
            for (int i = 0; i < rows.length; i++) {
                numbers[i] = cutter.numbers.get(firstHoles[i] + hole);
                widths[i] = cutter.widths.buffer()[firstHoles[i] + hole];
            }
            Hole.write(numbers, widths, rows, writer);
        }
    }
}
