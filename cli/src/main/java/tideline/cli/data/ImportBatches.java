package tideline.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import tideline.client.Edit;
import tideline.client.Json;
import tideline.client.Tideline;
import tideline.client.TidelineException.Refused;

/**
 * Saves an import's writes in order, a few thousand at a time, and knows how far into the input it has got. One thread
 * calls it, and gathers the next batch while another sends the last.
 */
final class ImportBatches {
    private static final int USUAL_BATCH_BYTES = 4 << 20;
    private static final int MAX_BATCH_BYTES = 16 << 20;
    private static final int SMALL_BODY_CHARS = 4 << 10;
    private static final int BATCH_LINES = 5000;
    private static final int STOP_WAIT_SECONDS = 10;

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

    private record Batch(List<Edit> edits, List<String> salvaged, List<Origin> origins) {
        Batch part(int start, int end) {
            return new Batch(
                    edits.stream().limit(end).skip(start).toList(),
                    salvaged.stream().limit(end).skip(start).toList(),
                    origins.subList(start, end));
        }

        /** Where to cut it in two: between records if it has several, so that each is still saved at one instant. */
        int middle() {
            int half = origins.size() / 2;
            int start = origins.indexOf(origins.get(half));
            int end = origins.lastIndexOf(origins.get(half)) + 1;
            return start > 0 ? start : end < origins.size() ? end : half;
        }

        long bytes() {
            return edits.stream().mapToLong(ImportBatches::lineBytes).sum()
                    + salvaged.stream().mapToLong(ImportBatches::lineBytes).sum();
        }
    }

    /**
     * How far an import has got, in lines or records of the input.
     *
     * @param saved these are wholly saved
     * @param maybeSaved more than that if the replica did not say what became of a batch
     */
    record Progress(long saved, long maybeSaved) {}

    private final Tideline replica;
    private final ImportedFiles files;
    private final List<Edit> edits = new ArrayList<>();

    /** The batch, if it is of salvaged lines, and the collection, id and name of each of their fields. */
    private final List<String> salvaged = new ArrayList<>();

    private final Set<List<String>> salvagedFields = new HashSet<>();
    private final List<Origin> origins = new ArrayList<>();
    private long batchBytes;
    private CompletableFuture<?> sending = CompletableFuture.completedFuture(true);
    private boolean isStopped;
    private volatile Progress progress;

    /** It falls when a batch proves too large, as it may for a proxy. */
    private volatile long usualBatchBytes = USUAL_BATCH_BYTES;

    // The sending thread changes these. Read them only once it has been waited for.
    private long writes;
    private long heldAlready;

    ImportBatches(Tideline replica, ImportedFiles files, long skipped) {
        this.files = files;
        this.replica = replica;
        progress = new Progress(skipped, skipped);
    }

    /** Lets no further batch start, and waits a little for the one that is on its way. Any thread may call it. */
    synchronized Progress stop() {
        isStopped = true;
        sending.handle((_, _) -> true)
                .completeOnTimeout(false, STOP_WAIT_SECONDS, TimeUnit.SECONDS)
                .join();
        return progress;
    }

    long writes() {
        return writes;
    }

    /** Salvaged lines that were left out, since the replica has their originals. */
    long heldAlready() {
        return heldAlready;
    }

    /** @param parts the writes of one line or record */
    void add(Origin origin, List<Edit> parts) {
        long[] partBytes = parts.stream().mapToLong(ImportBatches::lineBytes).toArray();
        // Before the first part, so that a record is saved at one instant if any batch can hold it.
        if (!salvaged.isEmpty() || batchBytes + LongStream.of(partBytes).sum() > usualBatchBytes) {
            sendThrough(origin.number() - 1);
        }
        for (int i = 0; i < parts.size(); i++) {
            if (batchBytes + partBytes[i] > MAX_BATCH_BYTES) {
                sendThrough(origin.number() - 1);
            }
            edits.add(parts.get(i));
            origins.add(origin);
            batchBytes += partBytes[i];
        }
        if (edits.size() >= BATCH_LINES) {
            sendThrough(origin.number());
        }
    }

    /** For a record that is left out. The fleet may have it already, and lack only its files. */
    void supplyFilesOf(Edit record) {
        files.supply(List.of(record));
    }

    /** Two values of one field are a conflict only if they are saved apart. */
    void addSalvaged(Origin origin, String text, Edit edit) {
        Set<String> names = edit.body() instanceof Json body ? body.members().keySet() : Set.of();
        List<List<String>> fields = names.stream()
                .map(name -> List.of(edit.collection(), edit.id(), name))
                .toList();
        long bytes = lineBytes(text);
        if (!edits.isEmpty()
                || salvaged.size() == BATCH_LINES
                || batchBytes + bytes > usualBatchBytes
                || fields.stream().anyMatch(salvagedFields::contains)) {
            sendThrough(origin.number() - 1);
        }
        salvaged.add(text);
        origins.add(origin);
        salvagedFields.addAll(fields);
        batchBytes += bytes;
    }

    /** @param number how many lines or records of the input are wholly saved once what has been added is */
    void saveThrough(long number) {
        sendThrough(number);
        awaitSent();
    }

    /** Waits for the batch that is on its way, and throws if it failed. */
    void awaitSent() {
        try {
            sending.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : e;
        }
    }

    /** A batch starts only once the one before is saved, so the writes keep their order, and a failure leaves no gap. */
    private void sendThrough(long number) {
        awaitSent();
        start(new Batch(List.copyOf(edits), List.copyOf(salvaged), List.copyOf(origins)), number);
        edits.clear();
        salvaged.clear();
        salvagedFields.clear();
        origins.clear();
        batchBytes = 0;
    }

    private synchronized void start(Batch batch, long number) {
        if (isStopped) {
            throw new CancellationException("the import was stopped");
        }
        sending = CompletableFuture.runAsync(
                () -> save(batch, number),
                work -> Thread.ofPlatform().daemon().name("import").start(work));
    }

    private void save(Batch batch, long number) {
        Progress before = progress;
        progress = new Progress(
                before.saved(),
                batch.origins().isEmpty() ? number : batch.origins().getLast().number());
        try {
            if (!batch.edits().isEmpty()) {
                writes += replica.write(batch.edits()).tags().size();
            }
            if (!batch.salvaged().isEmpty()) {
                int copies = replica.writeSalvaged(batch.salvaged()).size();
                writes += copies;
                heldAlready += batch.salvaged().size() - copies;
            }
        } catch (Refused refused) {
            if (refused.status() != 500) {
                progress = before;
            }
            String refusal = String.valueOf(refused.getMessage());
            if (refused.status() != 413
                    || batch.origins().size() == 1
                    || BLAME.matcher(refusal).lookingAt()) {
                throw new BatchRefusedException(saveUpToBlamed(refusal, batch), refused);
            }
            saveInHalves(batch, number);
            return;
        }
        // Before they count as saved, or an import that went on from there would pass over their files.
        files.supply(batch.edits());
        progress = new Progress(number, number);
    }

    private void saveInHalves(Batch batch, long number) {
        usualBatchBytes = Math.min(usualBatchBytes, batch.bytes() / 2);
        int middle = batch.middle();
        save(batch.part(0, middle), batch.origins().get(middle).number() - 1);
        save(batch.part(middle, batch.origins().size()), number);
    }

    /** Saves the lines before the one that a refusal names, if it names one. Returns it with its place in the input. */
    private String saveUpToBlamed(String refusal, Batch batch) {
        List<Origin> origins = batch.origins();
        Matcher blame = BLAME.matcher(refusal);
        if (!blame.lookingAt()) {
            return "the batch from %s to %s: %s"
                    .formatted(origins.getFirst().place(), origins.getLast().place(), refusal);
        }
        Origin blamed = origins.get(Integer.parseInt(blame.group(1)) - 1);
        save(batch.part(0, origins.indexOf(blamed)), blamed.number() - 1);
        return blamed.place() + ": " + refusal.substring(blame.end());
    }

    /** Or a little more, for a plain edit, which is not worth writing out twice. */
    private static long lineBytes(Edit edit) {
        if (edit.body() instanceof Json body
                && edit.nulls().isEmpty()
                && edit.resolves().isEmpty()
                && edit.replaces() == null
                && edit.ifMatch() == null
                && body.toString().length() < SMALL_BODY_CHARS) {
            return lineBytes(body.toString())
                    + 6L * edit.id().length()
                    + edit.collection().length()
                    + 100;
        }
        return lineBytes(Json.of(edit).toString());
    }

    private static long lineBytes(String line) {
        return line.getBytes(UTF_8).length + 1L;
    }
}
