package tideline.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import tideline.client.Edit;
import tideline.client.Json;
import tideline.client.Tideline;
import tideline.client.TidelineException.Refused;

/** Saves an import's writes in order, a few thousand at a time, and knows how far into the input it has got. */
final class ImportBatches {
    private static final int USUAL_BATCH_BYTES = 4 << 20;
    private static final int MAX_BATCH_BYTES = 16 << 20;
    private static final int BATCH_LINES = 5000;

    /** How a replica names the write that it refuses, by its place in the batch. */
    private static final Pattern BLAME = Pattern.compile("Nothing was saved, because of line (\\d+)\\. ");

    /**
     * Where in the input a write comes from.
     *
     * @param number of its line or record, as {@code --skip} counts them
     */
    record Origin(long number, String place) {}

    /** The replica refused a batch. The message has the place in the input, where the replica's has that in the batch. */
    static final class BatchRefusedException extends RuntimeException {
        final int status;

        BatchRefusedException(String message, Refused cause) {
            super(message, cause);
            status = cause.status();
        }
    }

    private final Tideline replica;
    private final List<Edit> edits = new ArrayList<>();

    /** The batch, if it is of salvaged lines, and the collection, id and name of each of their fields. */
    private final List<String> salvaged = new ArrayList<>();

    private final Set<List<String>> salvagedFields = new HashSet<>();
    private final List<Origin> origins = new ArrayList<>();
    private long batchBytes;
    private long saved;
    private long writes;
    private long heldAlready;

    ImportBatches(Tideline replica, long skipped) {
        this.replica = replica;
        this.saved = skipped;
    }

    /** How many lines or records of the input are wholly saved. */
    long saved() {
        return saved;
    }

    long writes() {
        return writes;
    }

    /** Salvaged lines that were left out, since the replica has their originals. */
    long heldAlready() {
        return heldAlready;
    }

    void add(Origin origin, Edit edit) {
        List<Edit> parts = edit.split();
        long[] partBytes = parts.stream().mapToLong(ImportBatches::lineBytes).toArray();
        // Before the first part, so that a record is saved at one instant if any batch can hold it.
        if (!salvaged.isEmpty() || batchBytes + LongStream.of(partBytes).sum() > USUAL_BATCH_BYTES) {
            saveThrough(origin.number() - 1);
        }
        for (int i = 0; i < parts.size(); i++) {
            if (batchBytes + partBytes[i] > MAX_BATCH_BYTES) {
                saveThrough(origin.number() - 1);
            }
            edits.add(parts.get(i));
            origins.add(origin);
            batchBytes += partBytes[i];
        }
        if (edits.size() >= BATCH_LINES) {
            saveThrough(origin.number());
        }
    }

    /** Two values of one field are a conflict only if they are saved apart. */
    void addSalvaged(Origin origin, String text, Edit edit) {
        Set<String> names = edit.body() instanceof Json body ? body.members().keySet() : Set.of();
        List<List<String>> fields = names.stream()
                .map(name -> List.of(edit.collection(), edit.id(), name))
                .toList();
        long bytes = text.getBytes(UTF_8).length + 1L;
        if (!edits.isEmpty()
                || salvaged.size() == BATCH_LINES
                || batchBytes + bytes > USUAL_BATCH_BYTES
                || fields.stream().anyMatch(salvagedFields::contains)) {
            saveThrough(origin.number() - 1);
        }
        salvaged.add(text);
        origins.add(origin);
        salvagedFields.addAll(fields);
        batchBytes += bytes;
    }

    /** @param number how many lines or records of the input are wholly saved once this batch is */
    void saveThrough(long number) {
        try {
            if (!edits.isEmpty()) {
                writes += replica.write(edits).tags().size();
            }
            if (!salvaged.isEmpty()) {
                int copies = replica.writeSalvaged(salvaged).size();
                writes += copies;
                heldAlready += salvaged.size() - copies;
            }
        } catch (Refused refused) {
            throw new BatchRefusedException(inTermsOfTheInput(String.valueOf(refused.getMessage())), refused);
        }
        saved = number;
        edits.clear();
        salvaged.clear();
        salvagedFields.clear();
        origins.clear();
        batchBytes = 0;
    }

    private String inTermsOfTheInput(String refusal) {
        Matcher blame = BLAME.matcher(refusal);
        if (blame.lookingAt()) {
            return origins.get(Integer.parseInt(blame.group(1)) - 1).place() + ": " + refusal.substring(blame.end());
        }
        return "the batch from %s to %s: %s"
                .formatted(origins.getFirst().place(), origins.getLast().place(), refusal);
    }

    private static long lineBytes(Edit edit) {
        return Json.of(edit).toString().getBytes(UTF_8).length + 1L;
    }
}
