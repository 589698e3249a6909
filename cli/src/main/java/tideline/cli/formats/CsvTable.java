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
import org.jspecify.annotations.Nullable;

/** The header and the rows of a file of RFC 4180, whose separator is a comma, a semicolon, a tab or a bar. */
final class CsvTable {
    private static final int SAMPLE_ROWS = 50;

    /** In a tie the comma loses, since it is the likeliest to stand within a name or a number. */
    private static final List<Character> SEPARATORS = List.of('\t', ';', '|', ',');

    /** @param isPadded whether a space follows each separator */
    private record Dialect(char separator, boolean isPadded, Quotes quotes) {
        Dialect withQuotesAsText() {
            return new Dialect(separator, isPadded, Quotes.TEXT);
        }
    }

    private interface Reading<T> {
        T of(CsvReader<CsvRecord> rows) throws IOException;
    }

    private final ImportFile file;
    private final Dialect dialect;
    private final long headerLine;
    private final List<String> names;
    private boolean areQuotesSettled;

    /** @param quotes null to take them as enclosing cells, unless the file makes sense in the other way too */
    CsvTable(ImportFile file, @Nullable Quotes quotes) throws IOException {
        this.file = file;
        areQuotesSettled = quotes != null;
        dialect = bestDialect(quotes == null ? Quotes.ENCLOSE : quotes);
        CsvRecord header = read(
                        dialect,
                        rows -> rows.stream().filter(row -> !isFiller(row)).findFirst())
                .orElseThrow(() -> new IllegalArgumentException(
                        file.name() + " is empty. A CSV file starts with its columns' names"));
        headerLine = header.getStartingLineNumber();
        names = namesIn(header);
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
        read(dialect, rows -> {
            for (CsvRecord row : rows) {
                if (!areQuotesSettled && spansLines(row)) {
                    refuseIfAmbiguous(row);
                    areQuotesSettled = true;
                }
                if (row.getStartingLineNumber() > headerLine && !isFiller(row)) {
                    check(row);
                    visit.accept(row);
                }
            }
            return true;
        });
    }

    private Dialect bestDialect(Quotes quotes) throws IOException {
        var best = new Dialect(',', false, quotes);
        long bestFit = 0;
        for (char separator : SEPARATORS) {
            var candidate = new Dialect(
                    separator,
                    sample(new Dialect(separator, false, quotes), 1).stream()
                            .anyMatch(header -> isPadded(header, String.valueOf(separator))),
                    quotes);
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
            read(
                    candidate,
                    all -> all.stream()
                            .filter(row -> !isFiller(row))
                            .limit(mostRows)
                            .allMatch(rows::add));
        } catch (IllegalArgumentException _) {
            // With the wrong separator, quotes stand in impossible places. With the right one this is met again.
        }
        return rows;
    }

    private <T> T read(Dialect as, Reading<T> reading) throws IOException {
        try (CsvReader<CsvRecord> rows = CsvReader.builder()
                .fieldSeparator(as.separator())
                .quoteCharacter(as.quotes().mark)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false)
                .trimWhitespacesAroundQuotes(as.isPadded())
                .ofCsvRecord(file.text())) {
            return reading.of(rows);
        } catch (CsvParseException e) {
            String cause = e.getCause() instanceof CsvParseException inner ? ": " + inner.getMessage() : "";
            String advice = areQuotesSettled ? "" : ". If quotation marks are part of its text, give --quotes text";
            throw new IllegalArgumentException("bad CSV. " + e.getMessage() + cause + advice, e);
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

    /** In a file that never quotes, two ditto marks or inch marks would turn the rows between them into one cell. */
    private void refuseIfAmbiguous(CsvRecord row) throws IOException {
        if (read(
                dialect.withQuotesAsText(),
                rows -> rows.stream().allMatch(each -> isFiller(each) || fitsHeader(each)))) {
            throw new IllegalArgumentException(
                    ("line %d has a quotation mark that a later line closes, but each line could also be a row of its own."
                                    + " Give --quotes enclose if the marks enclose one cell, or --quotes text if they are part of the text")
                            .formatted(row.getStartingLineNumber()));
        }
    }

    private static boolean spansLines(CsvRecord row) {
        return row.getFields().stream().anyMatch(cell -> cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0);
    }

    private void check(CsvRecord row) {
        long line = row.getStartingLineNumber();
        if (!fitsHeader(row)) {
            throw new IllegalArgumentException(
                    "line %d has %d cells, but line %d names %d columns. The first line must be the header, and a cell with '%s' in it needs quotes"
                            .formatted(line, row.getFieldCount(), headerLine, named().count(), separator()));
        }
        boolean isHeader = names.size() > 1;
        for (int i = 0; isHeader && i < names.size(); i++) {
            isHeader = names.get(i).isEmpty()
                    || names.get(i).equals(row.getField(i).strip());
        }
        if (isHeader) {
            throw new IllegalArgumentException("line " + line + " repeats the header. Remove it");
        }
    }

    /** Whether there is a cell for each column that has a name, and nothing in any other cell. */
    private boolean fitsHeader(CsvRecord row) {
        for (int i = 0; i < Math.max(names.size(), row.getFieldCount()); i++) {
            boolean isNamed = i < names.size() && !names.get(i).isEmpty();
            if (isNamed
                    ? i >= row.getFieldCount()
                    : i < row.getFieldCount() && !row.getField(i).isBlank()) {
                return false;
            }
        }
        return true;
    }

    private Stream<String> named() {
        return names.stream().filter(name -> !name.isEmpty());
    }
}
