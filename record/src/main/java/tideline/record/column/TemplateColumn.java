package tideline.record.column;

/**
 * A column whose values fit a few {@link Template}s: numbers, dates, coded ids, UUIDs, words from a short list, and
 * objects made of such things. It holds which template each value fits, and then each template with its holes.
 */
final class TemplateColumn extends TextColumn {
    private final NumberReader templateOfValue;
    private final TextColumn[] templates;

    private TemplateColumn(NumberReader templateOfValue, TextColumn[] templates, TextReader reader) {
        super(reader);
        this.templateOfValue = templateOfValue;
        this.templates = templates;
    }

    static TextColumn open(int count, ValueKind valueKind, TextReader reader) {
        int templateCount = (int) reader.unpacker.in.upTo(count);
        reader.spend(templateCount, 0);
        if (templateCount == 1) {
            return Template.open(count, valueKind, reader);
        }
        NumberReader templateOfValue = reader.unpacker.numbers(count);
        NumberReader sizes = reader.unpacker.numbers(templateCount);
        TextColumn[] templates = new TextColumn[templateCount];
        for (int i = 0; i < templateCount; i++) {
            templates[i] = Template.open(sizes.below(count + 1), valueKind, reader);
        }
        return new TemplateColumn(templateOfValue, templates, reader);
    }

    @Override
    public void append(int row) {
        templates[templateOfValue.below(templates.length)].append(row);
    }
}
