package tideline.cli.formats;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The header and the rows of a file of RFC 4180, whose separator is a comma, a semicolon, a tab or a bar. */
final class CsvTable {
    private static final int SAMPLE_ROWS = 50;

    /** In a tie the comma loses, since it is the likeliest to stand within a name or a number. */
    private static final List<Character> SEPARATORS = List.of('\t', ';', '|', ',');

    /** @param isPadded whether a space follows each separator */
    private record Dialect(char separator, boolean isPadded) {}

    private final ImportFile file;
    private final Dialect dialect;
    private final long headerLine;
    private final List<String> names;

    CsvTable(ImportFile file) throws IOException {
        this.file = file;
        dialect = bestDialect();
        List<CsvRecord> first = new ArrayList<>();
        read(dialect, 1, first::add);
        if (first.isEmpty()) {
            throw new IllegalArgumentException(file.name() + " is empty. A CSV file starts with its columns' names");
        }
        headerLine = first.getFirst().getStartingLineNumber();
        names = namesIn(first.getFirst());
    }

    char separator() {
        return dialect.separator();
    }

    /** Spaces are part of a cell, unless even the header has one after each separator. */
    String cell(CsvRecord row, int column) {
        return dialect.isPadded() ? row.getField(column).strip() : row.getField(column);
    }

    /** A column with an empty name has no values. */
    List<String> names() {
        return names;
    }

    /** Each row has a cell for each column that has a name. */
    void forEachRow(Consumer<CsvRecord> visit) throws IOException {
        read(dialect, Long.MAX_VALUE, row -> {
            if (row.getStartingLineNumber() > headerLine) {
                check(row);
                visit.accept(row);
            }
        });
    }

    private Dialect bestDialect() throws IOException {
        var best = new Dialect(',', false);
        long bestFit = 0;
        for (char separator : SEPARATORS) {
            var candidate = new Dialect(
                    separator,
                    sample(new Dialect(separator, false), 1).stream()
                            .anyMatch(header -> isPadded(header, String.valueOf(separator))));
            long fit = fitOf(sample(candidate, SAMPLE_ROWS).stream()
                    .map(CsvRecord::getFieldCount)
                    .toList());
            if (fit > bestFit) {
                best = candidate;
                bestFit = fit;
            }
        }
        return best;
    }

    /** A quote after a space has not been heeded yet, so the name in it may be in pieces. */
    private static boolean isPadded(CsvRecord header, String separator) {
        String later = String.join(separator, header.getFields().subList(1, header.getFieldCount()));
        return Stream.of(later.replaceAll("\"[^\"]*\"", "").split(Pattern.quote(separator), -1))
                .allMatch(name -> name.startsWith(" "));
    }

    /**
     * Grows with the rows that a separator cuts as it does the header. One that cuts most rows but not the first fits a
     * little, so that a title above a table is refused, and not read as the name of its only column.
     */
    private static long fitOf(List<Integer> widths) {
        if (!widths.isEmpty() && widths.getFirst() > 1) {
            return 1 + widths.stream().filter(widths.getFirst()::equals).count();
        }
        long cut = widths.stream().filter(width -> width > 1).count();
        return cut > 1 && 2 * cut >= widths.size() ? 1 : 0;
    }

    private List<CsvRecord> sample(Dialect candidate, int mostRows) throws IOException {
        List<CsvRecord> rows = new ArrayList<>();
        try {
            read(candidate, mostRows, rows::add);
        } catch (IllegalArgumentException _) {
            // With the wrong separator, quotes stand in impossible places. With the right one this is met again.
        }
        return rows;
    }

    private void read(Dialect as, long mostRows, Consumer<CsvRecord> visit) throws IOException {
        try (CsvReader<CsvRecord> rows = CsvReader.builder()
                .fieldSeparator(as.separator())
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false)
                .trimWhitespacesAroundQuotes(as.isPadded())
                .ofCsvRecord(file.text())) {
            rows.stream().filter(row -> !isFiller(row)).limit(mostRows).forEach(visit);
        } catch (CsvParseException e) {
            String cause = e.getCause() instanceof CsvParseException inner ? ": " + inner.getMessage() : "";
            throw new IllegalArgumentException("bad CSV. " + e.getMessage() + cause, e);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** A row with nothing in it, or the first line by which Excel is told the separator. */
    private static boolean isFiller(CsvRecord row) {
        return (row.getStartingLineNumber() == 1 && row.getField(0).matches("sep=.?"))
                || (row.getField(0).isBlank() && row.getFields().stream().allMatch(String::isBlank));
    }

    private List<String> namesIn(CsvRecord header) {
        List<String> found =
                new ArrayList<>(header.getFields().stream().map(String::strip).toList());
        // pandas and R give no name to the column of row labels.
        if (found.getFirst().isEmpty()) {
            found.set(0, "index");
        }
        for (String name : found) {
            if (name.indexOf('\0') >= 0) {
                throw new IllegalArgumentException(
                        file.name() + " is not text, or is UTF-16 with no byte-order mark. Save it as CSV, in UTF-8");
            }
            if (!name.isEmpty() && found.indexOf(name) != found.lastIndexOf(name)) {
                throw new IllegalArgumentException("line %d: two columns are named '%s'".formatted(headerLine, name));
            }
        }
        return found;
    }

    private void check(CsvRecord row) {
        long line = row.getStartingLineNumber();
        boolean isHeader = names.size() > 1;
        for (int i = 0; i < Math.max(names.size(), row.getFieldCount()); i++) {
            boolean isNamed = i < names.size() && !names.get(i).isEmpty();
            if (isNamed
                    ? i >= row.getFieldCount()
                    : i < row.getFieldCount() && !row.getField(i).isBlank()) {
                throw new IllegalArgumentException(
                        "line %d has %d cells, but line %d names %d columns. The first line must be the header, and a cell with '%s' in it needs quotes"
                                .formatted(line, row.getFieldCount(), headerLine, named().count(), separator()));
            }
            isHeader &= !isNamed || names.get(i).equals(row.getField(i).strip());
        }
        if (isHeader) {
            throw new IllegalArgumentException("line " + line + " repeats the header. Remove it");
        }
    }

    private Stream<String> named() {
        return names.stream().filter(name -> !name.isEmpty());
    }
}
