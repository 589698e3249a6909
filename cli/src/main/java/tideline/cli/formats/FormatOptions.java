package tideline.cli.formats;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say how another program's file becomes records. */
public final class FormatOptions {
    @Option(
            names = "--collection",
            paramLabel = "NAME",
            description = "Where the records of a CSV, JSON or GeoJSON file go. A MongoDB dump names its own.")
    @Nullable
    String collection;

    @Option(
            names = "--id-field",
            paramLabel = "NAME",
            description = "The field with each id. Default: _id, or else id.")
    @Nullable
    String idField;

    @Option(names = "--numbered", description = "For records that have no ids: call them 1, 2, 3 and so on.")
    boolean numbered;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "csv, json (GeoJSON too) or bson. Default: as the file's name or start shows.")
    private @Nullable String format;

    @Option(names = "--text", paramLabel = "COLUMN", description = "Keep this CSV column as text. May be repeated.")
    List<String> textColumns = new ArrayList<>();

    @Option(
            names = "--decimal",
            paramLabel = "MARK",
            description = "point or comma, for a CSV file whose numbers could be read in either way.")
    private @Nullable String decimal;

    @Option(
            names = "--quotes",
            paramLabel = "MEANING",
            description = "enclose or text, for a CSV file whose quotation marks could be read in either way.")
    private @Nullable Quotes quotes;

    /** Null if the input is Tideline's own lines, which name their collections and ids. */
    @Nullable
    RecordSource sourceOf(ImportFile file, List<String> notes) throws IOException {
        String named = format != null ? format : formatByName(file);
        if (collection == null && !"bson".equals(named)) {
            if (named != null || idField != null || numbered || hasCsvFlags()) {
                throw new IllegalArgumentException("give the collection for these records, with --collection NAME");
            }
            return null;
        }
        if (numbered && idField != null) {
            throw new IllegalArgumentException("give --id-field or --numbered, not both");
        }
        file.makeRepeatable();
        String chosen = named != null ? named : looksLikeJson(file) ? "json" : "csv";
        if (!chosen.equals("csv") && hasCsvFlags()) {
            throw new IllegalArgumentException("--text, --decimal and --quotes are only for CSV");
        }
        return switch (chosen) {
            case "csv" ->
                new CsvRecords(
                        new CsvTable(file, quotes),
                        textColumns,
                        decimal == null ? null : DecimalMark.named(decimal),
                        notes);
            case "json" -> new JsonRecords(file, format != null);
            case "bson" -> new MongoDump(file, notes);
            default -> throw new IllegalArgumentException("--format is csv, json or bson, and not '" + chosen + "'");
        };
    }

    private boolean hasCsvFlags() {
        return decimal != null || quotes != null || !textColumns.isEmpty();
    }

    private static @Nullable String formatByName(ImportFile file) throws IOException {
        if (file.folder() != null || file.startsWith(MongoDump.ARCHIVE_MAGIC)) {
            return "bson";
        }
        return switch (file.fileName().toLowerCase(Locale.ROOT).replaceFirst("^[^.]*$|.*\\.", "")) {
            case "bson" -> "bson";
            case "csv", "tsv" -> "csv";
            case "geojson" -> "json";
            case "xls", "xlsx", "ods" ->
                throw new IllegalArgumentException(file.name() + " is a spreadsheet. Save it as CSV, in UTF-8");
            case "zip", "tar", "tgz", "7z", "bz2", "xz", "zst" ->
                throw new IllegalArgumentException(file.name() + " is an archive. Unpack it, and import what it holds");
            default -> null;
        };
    }

    private static boolean looksLikeJson(ImportFile file) throws IOException {
        if (file.fileName().matches("(?i).*\\.(nd|geo)?json(l|s)?")) {
            return true;
        }
        try (var text = new BufferedReader(file.text())) {
            int first = text.read();
            while (Character.isWhitespace(first)) {
                first = text.read();
            }
            return first == '{' || first == '[';
        }
    }
}
