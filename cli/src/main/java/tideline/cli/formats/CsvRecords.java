package tideline.cli.formats;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A CSV file's rows as records. It is read once at the start, to find the type of each column. */
final class CsvRecords implements RecordSource {
    private record Typed(int position, CsvColumn.Type type) {}

    private final CsvTable table;
    private final Map<String, Typed> columns = new LinkedHashMap<>();

    /** @param notes is told what was decided */
    CsvRecords(CsvTable table, List<String> textColumns, @Nullable DecimalMark given, List<String> notes)
            throws IOException {
        this.table = table;
        for (String name : textColumns) {
            if (!table.names().contains(name)) {
                throw new IllegalArgumentException("--text names '" + name + "', but the columns are " + table.names());
            }
        }
        List<CsvColumn> all = table.names().stream().map(CsvColumn::new).toList();
        table.forEachRow(row -> {
            for (int i = 0; i < Math.min(all.size(), row.getFieldCount()); i++) {
                all.get(i).observe(row.getField(i), row.getStartingLineNumber());
            }
        });
        boolean anyHasDecimalComma = all.stream()
                .anyMatch(column -> !textColumns.contains(column.name()) && column.shows(DecimalMark.COMMA));

        List<String> described = new ArrayList<>();
        for (int i = 0; i < all.size(); i++) {
            CsvColumn column = all.get(i);
            if (!column.name().isEmpty()) {
                CsvColumn.Type type = textColumns.contains(column.name())
                        ? CsvColumn.TEXT
                        : typeOf(column, given, anyHasDecimalComma);
                columns.put(column.name(), new Typed(i, type));
                described.add(column.name() + " (" + describe(column, type) + ")");
            }
        }
        notes.add("the columns are " + String.join(", ", described));
    }

    @Override
    public void forEach(Consumer<SourceRecord> visit) throws IOException {
        table.forEachRow(row -> {
            Map<String, Object> fields = LinkedHashMap.newLinkedHashMap(columns.size());
            columns.forEach((name, column) -> {
                if (column.type().valueOf(table.cell(row, column.position())) instanceof Object value) {
                    fields.put(name, value);
                }
            });
            visit.accept(new SourceRecord(
                    "line " + row.getStartingLineNumber(),
                    null,
                    fields,
                    name -> columns.get(name) instanceof Typed column
                            ? row.getField(column.position()).strip()
                            : null));
        });
    }

    private CsvColumn.Type typeOf(CsvColumn column, @Nullable DecimalMark given, boolean anyHasDecimalComma) {
        CsvColumn.Type number =
                given != null ? column.asNumber(given) : column.asNumber(table.separator(), anyHasDecimalComma);
        return number != null ? number : column.isBoolean() ? CsvColumn.BOOLEAN : CsvColumn.TEXT;
    }

    private static String describe(CsvColumn column, CsvColumn.Type type) {
        if (type.equals(CsvColumn.TEXT)) {
            return column.oddCell() instanceof String cell ? "text, because of " + cell : "text";
        }
        return type.equals(CsvColumn.BOOLEAN) ? "boolean" : "number";
    }
}
