package tideline.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.client.Edit;
import tideline.client.Json;
import tideline.client.Tideline;
import tideline.client.TidelineException;

@Command(
        name = "import",
        description = {
            "Loads an export, or batch lines, from NDJSON of any length.",
            "They become new writes of this replica's, saved a few thousand at a time.",
            "A record over 1 MiB becomes a put and patches.",
            "An export's indexes are defined again, which takes an admin token, or else skipped.",
            "What 'tideline salvage' printed takes an admin token, and replaces only what its originals did."
        })
public final class ImportCommand extends DataCommand {
    private static final int USUAL_BATCH_BYTES = 4 << 20;
    private static final int MAX_BATCH_BYTES = 16 << 20;
    private static final int BATCH_LINES = 5000;

    @Parameters(arity = "0..1", paramLabel = "FILE", description = "Default: standard input.")
    private @Nullable Path file;

    @Option(names = "--skip", paramLabel = "LINES", description = "Go on after an import that stopped this far in.")
    private long skip;

    @Mixin
    private final PartialOption partial = new PartialOption();

    private final List<Edit> batch = new ArrayList<>();

    /** The batch, if it is of salvaged lines, and the collection, id and name of each of their fields. */
    private final List<String> salvaged = new ArrayList<>();

    private final Set<List<String>> salvagedFields = new HashSet<>();

    private long batchBytes;
    private long linesRead;
    private long linesSaved;
    private long writes;
    private long withConflicts;
    private long heldAlready;

    @Override
    ExitCode run(Tideline connected) throws IOException {
        Tideline replica = partial.applyTo(connected);
        linesSaved = skip;
        try (var lines = open();
                var progress =
                        ProgressMeter.ofBytes("importing", file == null ? ProgressMeter.UNKNOWN : Files.size(file))) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (++linesRead > skip && !line.isBlank()) {
                    add(line, replica);
                }
                progress.advance(line.length() + 1);
            }
            save(replica, linesRead);
        } catch (IOException | RuntimeException e) {
            System.err.printf("tideline: the first %1$d lines are saved; --skip %1$d goes on from there%n", linesSaved);
            if (isInDoubt(e)) {
                System.err.printf("tideline: lines %d to %d may have been saved too%n", linesSaved + 1, linesRead);
            }
            throw e;
        }
        if (withConflicts > 0) {
            System.err.printf("tideline: %d records had conflicts; only their bodies were imported%n", withConflicts);
        }
        if (heldAlready > 0) {
            System.err.printf("tideline: %d lines were left out, since the replica has their originals%n", heldAlready);
        }
        printSaved(Map.of("writes", writes), "imported " + HumanText.count(writes) + " writes");
        return ExitCode.DONE;
    }

    private static boolean isInDoubt(Exception failure) {
        return failure instanceof TidelineException.NoAnswer
                || (failure instanceof TidelineException.Refused refused && refused.status() == 500);
    }

    private BufferedReader open() throws IOException {
        return file == null
                ? new BufferedReader(new InputStreamReader(System.in, UTF_8.newDecoder()))
                : Files.newBufferedReader(file);
    }

    private void add(String text, Tideline replica) {
        ImportLine line = parse(text);
        Edit edit = line.edit();
        if (line.isSalvaged()) {
            addSalvaged(text, edit, replica);
            return;
        }
        if (!salvaged.isEmpty()) {
            save(replica, linesRead - 1);
        }
        if (edit.collection().equals(ImportLine.INDEXES)) {
            save(replica, linesRead - 1);
            defineIndex(edit.id(), edit.body(), replica);
            return;
        }
        if (line.hasConflicts()) {
            withConflicts++;
        }
        List<Edit> parts = edit.split();
        long[] partBytes = parts.stream().mapToLong(ImportCommand::lineBytes).toArray();
        // Before the first part, so that a record is saved at one instant if any batch can hold it.
        if (batchBytes + LongStream.of(partBytes).sum() > USUAL_BATCH_BYTES) {
            save(replica, linesRead - 1);
        }
        for (int i = 0; i < parts.size(); i++) {
            if (batchBytes + partBytes[i] > MAX_BATCH_BYTES) {
                save(replica, linesRead - 1);
            }
            batch.add(parts.get(i));
            batchBytes += partBytes[i];
        }
        if (batch.size() >= BATCH_LINES) {
            save(replica, linesRead);
        }
    }

    /** Two values of one field are a conflict only if they are saved apart. */
    private void addSalvaged(String text, Edit edit, Tideline replica) {
        Set<String> names = edit.body() instanceof Json body ? body.members().keySet() : Set.of();
        List<List<String>> fields = names.stream()
                .map(name -> List.of(edit.collection(), edit.id(), name))
                .toList();
        long bytes = text.getBytes(UTF_8).length + 1L;
        if (!batch.isEmpty()
                || salvaged.size() == BATCH_LINES
                || batchBytes + bytes > USUAL_BATCH_BYTES
                || fields.stream().anyMatch(salvagedFields::contains)) {
            save(replica, linesRead - 1);
        }
        salvaged.add(text);
        salvagedFields.addAll(fields);
        batchBytes += bytes;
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
            writes++;
        } catch (TidelineException.Refused | IllegalArgumentException e) {
            if (e instanceof TidelineException.Refused refused && refused.status() >= 500) {
                // It may well be taken later, so the import stops at this line, as it would at a record.
                throw e;
            }
            System.err.printf("tideline: skipped the index '%s' on line %d: %s%n", id, linesRead, e.getMessage());
        }
    }

    private static long lineBytes(Edit edit) {
        return Json.of(edit).toString().getBytes(UTF_8).length + 1L;
    }

    private ImportLine parse(String text) {
        try {
            return ImportLine.parse(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("line " + linesRead + ": " + e.getMessage(), e);
        }
    }

    /** @param wholeLines how many lines of the input are wholly saved once this batch is */
    private void save(Tideline replica, long wholeLines) {
        if (!batch.isEmpty()) {
            writes += replica.write(batch).tags().size();
        }
        if (!salvaged.isEmpty()) {
            int copies = replica.writeSalvaged(salvaged).size();
            writes += copies;
            heldAlready += salvaged.size() - copies;
        }
        linesSaved = wholeLines;
        salvaged.clear();
        salvagedFields.clear();
        batch.clear();
        batchBytes = 0;
    }
}
