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
import java.util.stream.Stream;

/** The header and the rows of a file of RFC 4180, whose separator is a comma, a semicolon, a tab or a bar. */
final class CsvTable {
    private static final int SAMPLE_ROWS = 50;

    private final ImportFile file;
    private final char separator;
    private final long headerLine;
    private final List<String> names;
    private final boolean isPadded;

    CsvTable(ImportFile file) throws IOException {
        this.file = file;
        char best = ',';
        long bestFit = 0;
        // In a tie the comma loses, since it is the likeliest to stand within a name or a number.
        for (char candidate : new char[] {'\t', ';', '|', ','}) {
            long fit = fitOf(candidate);
            if (fit > bestFit) {
                best = candidate;
                bestFit = fit;
            }
        }
        separator = best;
        List<CsvRecord> first = new ArrayList<>();
        read(separator, 1, first::add);
        if (first.isEmpty()) {
            throw new IllegalArgumentException(file.name() + " is empty. A CSV file starts with its columns' names");
        }
        headerLine = first.getFirst().getStartingLineNumber();
        names = namesIn(first.getFirst());
        List<String> header = first.getFirst().getFields();
        isPadded = header.size() > 1 && header.stream().skip(1).allMatch(name -> name.startsWith(" "));
    }

    char separator() {
        return separator;
    }

    /** Spaces are part of a cell, unless even the header has one after each separator. */
    String cell(CsvRecord row, int column) {
        return isPadded ? row.getField(column).strip() : row.getField(column);
    }

    /** A column with an empty name has no values. */
    List<String> names() {
        return names;
    }

    /** Each row has a cell for each column that has a name. */
    void forEachRow(Consumer<CsvRecord> visit) throws IOException {
        read(separator, Long.MAX_VALUE, row -> {
            if (row.getStartingLineNumber() > headerLine) {
                check(row);
                visit.accept(row);
            }
        });
    }

    /** How many of the first rows it cuts as it does the header, or 0 if it does not cut that. */
    private long fitOf(char candidate) throws IOException {
        List<Integer> widths = new ArrayList<>();
        try {
            read(candidate, SAMPLE_ROWS, row -> widths.add(row.getFieldCount()));
        } catch (IllegalArgumentException _) {
            // With the wrong separator, quotes stand in impossible places. With the right one this is met again.
        }
        if (widths.isEmpty() || widths.getFirst() == 1) {
            return 0;
        }
        return widths.stream().filter(widths.getFirst()::equals).count();
    }

    private void read(char separator, long mostRows, Consumer<CsvRecord> visit) throws IOException {
        try (CsvReader<CsvRecord> rows = CsvReader.builder()
                .fieldSeparator(separator)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false)
                .trimWhitespacesAroundQuotes(isPadded)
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
                                .formatted(line, row.getFieldCount(), headerLine, named().count(), separator));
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
