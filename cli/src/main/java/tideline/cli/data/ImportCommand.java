package tideline.cli.data;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.base.text.UserText;
import tideline.cli.data.ImportBatches.BatchRefusedException;
import tideline.cli.data.ImportBatches.Origin;
import tideline.cli.data.ImportCheck.UnfitRecordException;
import tideline.cli.formats.CheckedRecords;
import tideline.cli.formats.FormatOptions;
import tideline.cli.formats.ImportFile;
import tideline.client.Edit;
import tideline.client.Json;
import tideline.client.Tideline;
import tideline.client.TidelineException;

@Command(
        name = "import",
        description = {
            "Loads an export, batch lines, CSV, JSON, GeoJSON or a MongoDB dump, of any length, with or without gzip.",
            "They become new writes of this replica's, saved a few thousand at a time.",
            "Other programs' files are checked whole before anything is saved.",
            "A record over 1 MiB becomes a put and patches.",
            "An export's record that breaks a rule is left out. The exit code is then 1, as it is if a file's bytes are missing.",
            "An export's indexes are defined again, which takes an admin token, or else skipped.",
            "What 'tideline salvage' printed takes an admin token, goes only to the replica that it came from, and replaces only what its originals did."
        })
public final class ImportCommand extends DataCommand {
    @Parameters(arity = "0..1", paramLabel = "FILE", description = "Or mongodump's folder. Default: standard input.")
    private @Nullable Path file;

    @Mixin
    private final FormatOptions format = new FormatOptions();

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "Of text with no byte-order mark, such as windows-1252. Default: UTF-8.")
    private Charset encoding = StandardCharsets.UTF_8;

    @Option(names = "--skip", paramLabel = "COUNT", description = "Go on after an import that stopped this far in.")
    private long skip;

    @Option(
            names = "--files-from",
            paramLabel = "URL",
            description = "The replica that made the export, to copy the files that this fleet lacks.")
    private @Nullable String filesFrom;

    @Mixin
    private final PartialOption partial = new PartialOption();

    /** Lines of Tideline's own, or else records. */
    private long read;

    /** How many of those have been dealt with, or are in a batch. */
    private long added;

    private final AtomicBoolean hasEnded = new AtomicBoolean();
    private long indexes;
    private long withConflicts;
    private long leftOut;
    private boolean hasSalvaged;

    @Override
    ExitCode run(Tideline connected) throws IOException {
        try (var input = new ImportFile(file == null || file.toString().equals("-") ? null : file, encoding);
                Tideline source = filesFrom == null ? null : connectTo(filesFrom)) {
            var check = new ImportCheck(connected);
            var files = new ImportedFiles(connected, source == null ? null : source.allowingPartial());
            return load(input, checkWhole(input, check), check, files, partial.applyTo(connected));
        } catch (UnfitRecordException e) {
            return fail(ExitCode.FAILED, e.getMessage());
        } catch (BatchRefusedException e) {
            return fail(ExitCode.ofRefusal(e.status, true), e.getMessage());
        } catch (UserText.EncodingException e) {
            return fail(ExitCode.BAD_USAGE, e.getMessage() + ", or name its encoding, as in --encoding windows-1252");
        } catch (CancellationException e) {
            return fail(ExitCode.FAILED, "the import was interrupted");
        } catch (ZipException e) {
            return fail(ExitCode.BAD_USAGE, "the gzip file is damaged or cut short: " + e.getMessage());
        }
    }

    /** Null for Tideline's own lines. */
    private @Nullable CheckedRecords checkWhole(ImportFile input, ImportCheck check) throws IOException {
        var number = new AtomicLong();
        return CheckedRecords.of(input, format, (place, put) -> {
            if (number.incrementAndGet() > skip) {
                check.requireReplaceable(place, put);
                if (check.faultIn(put, put.split()) instanceof String fault) {
                    throw new UnfitRecordException(place, fault);
                }
            }
        });
    }

    private ExitCode load(
            ImportFile input,
            @Nullable CheckedRecords records,
            ImportCheck check,
            ImportedFiles files,
            Tideline replica)
            throws IOException {
        var batches = new ImportBatches(replica, files, skip);
        String unit = records == null ? "lines" : "records";
        Runtime.getRuntime().addShutdownHook(new Thread(() -> sayWhereItStopped(batches, unit)));
        try {
            try {
                if (records == null) {
                    addLines(input, check, batches, replica);
                } else {
                    addRecords(records, batches);
                }
            } finally {
                // If a batch fails too, that failure is the earlier one in the input, and is reported instead.
                batches.saveThrough(Math.max(added, skip));
            }
            hasEnded.set(true);
        } finally {
            sayWhereItStopped(batches, unit);
        }
        if (hasSalvaged && replica.finishImport().path("state").asText().equals("restoring")) {
            System.err.println("tideline: the replica is still restoring, and 'tideline status' says why");
        }
        if (withConflicts > 0) {
            System.err.printf("tideline: %d records had conflicts; only their bodies were imported%n", withConflicts);
        }
        if (batches.heldAlready() > 0) {
            System.err.printf(
                    "tideline: %d lines were left out, since the replica has their originals or copies of them%n",
                    batches.heldAlready());
        }
        long writes = batches.writes() + indexes;
        printSaved(Map.of("writes", writes), "imported " + HumanText.count(writes) + " writes");
        if (files.missing() > 0) {
            System.err.printf(
                    "tideline: %d files are missing. Upload them, or import again with --files-from and the replica that made the export%n",
                    files.missing());
        }
        if (leftOut > 0) {
            System.err.printf("tideline: %d records were left out%n", leftOut);
        }
        return files.missing() + leftOut > 0 ? ExitCode.FAILED : ExitCode.DONE;
    }

    /** Speaks once, after a failure or a signal such as Ctrl-C, whichever comes first. */
    private synchronized void sayWhereItStopped(ImportBatches batches, String unit) {
        if (hasEnded.getAndSet(true)) {
            return;
        }
        ImportBatches.Progress progress = batches.stop();
        System.err.printf(
                "tideline: the first %1$d %2$s are saved; --skip %1$d goes on from there%n", progress.saved(), unit);
        if (progress.maybeSaved() > progress.saved()) {
            System.err.printf(
                    "tideline: %s %d to %d may have been saved too%n",
                    unit, progress.saved() + 1, progress.maybeSaved());
        }
    }

    private void addRecords(CheckedRecords records, ImportBatches batches) throws IOException {
        records.notes().forEach(note -> System.err.println("tideline: " + HumanText.harmless(note)));
        try (var progress = ProgressMeter.ofRecords("importing", records.count())) {
            records.forEach((place, edit) -> {
                if (++read > skip) {
                    batches.add(new Origin(read, place), edit.split());
                }
                added = read;
                progress.advance(1);
            });
        }
    }

    private void addLines(ImportFile input, ImportCheck check, ImportBatches batches, Tideline replica)
            throws IOException {
        long bytes = file != null && Files.isRegularFile(file) ? Files.size(file) : ProgressMeter.UNKNOWN;
        try (var lines = new BufferedReader(input.text());
                var progress = ProgressMeter.ofBytes("importing", bytes)) {
            boolean isFirst = true;
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (++read > skip && !line.isBlank()) {
                    add(line, parse(line, isFirst), check, batches, replica);
                    isFirst = false;
                }
                added = read;
                progress.advance(line.length() + 1);
            }
        }
    }

    private void add(String text, ImportLine line, ImportCheck check, ImportBatches batches, Tideline replica) {
        var origin = new Origin(read, "line " + read);
        Edit edit = line.edit();
        if (line.isSalvaged()) {
            hasSalvaged = true;
            batches.addSalvaged(origin, text, edit);
        } else if (edit.collection().equals(ImportLine.INDEXES)) {
            batches.saveThrough(read - 1);
            defineIndex(edit.id(), edit.body(), replica);
        } else if (line.isRecord()) {
            addRecord(origin, line, check, batches);
        } else {
            withConflicts += line.hasConflicts() ? 1 : 0;
            batches.add(origin, edit.split());
        }
    }

    /** A fleet may hold a record that no write could make, and that must not keep the others from coming back. */
    private void addRecord(Origin origin, ImportLine line, ImportCheck check, ImportBatches batches) {
        check.requireReplaceable(origin.place(), line.edit());
        List<Edit> parts;
        try {
            parts = ImportParts.of(line.edit());
        } catch (ImportParts.TooLargeException tooLarge) {
            leaveOut(origin, String.valueOf(tooLarge.getMessage()));
            return;
        }
        if (check.faultIn(line.edit(), parts) instanceof String fault) {
            leaveOut(origin, fault);
            batches.supplyFilesOf(line.edit());
        } else {
            withConflicts += line.hasConflicts() ? 1 : 0;
            batches.add(origin, parts);
        }
    }

    private void leaveOut(Origin origin, String reason) {
        leftOut++;
        System.err.println("tideline: left out " + origin.place() + ": " + HumanText.harmless(reason));
    }

    /** An index is only a way to the records, so an import that may not define one goes on without it. */
    private void defineIndex(String id, @Nullable Json body, Tideline replica) {
        record Definition(@Nullable List<String> fields) {}
        String[] names = id.split("/", 2);
        try {
            if (names.length < 2
                    || body == null
                    || !(Json.read(body.toString(), Definition.class).fields() instanceof List<String> fields)) {
                throw new IllegalArgumentException("it is not a definition");
            }
            replica.records(names[0], Json.class).putIndex(names[1], fields);
            indexes++;
        } catch (TidelineException.Refused | IllegalArgumentException e) {
            if (e instanceof TidelineException.Refused refused && refused.status() >= 500) {
                // It may well be taken later, so the import stops at this line, as it would at a record.
                throw e;
            }
            System.err.printf("tideline: skipped the index '%s' on line %d: %s%n", id, read, e.getMessage());
        }
    }

    private ImportLine parse(String text, boolean isFirst) {
        try {
            return ImportLine.parse(text);
        } catch (IllegalArgumentException e) {
            String advice = isFirst && !text.contains("\"salvaged\"")
                    ? ". If this is CSV, GeoJSON or other JSON, give --collection NAME"
                    : "";
            throw new IllegalArgumentException("line " + read + ": " + e.getMessage() + advice, e);
        }
    }
}
