package tideline.sync.idempotency;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Adds copies to their files durably, and waits out a disk that is full or failing. The files take turns, each with all that
 * has come for it, so that hundreds of trains never put more than one fsync ahead of other work. On the loop.
 */
final class CopySaver {
    private static final long REST_MILLIS = 10;
    private static final long RETRY_MILLIS = 1_000;

    private record Batch(
            CopyFile file, List<IdempotencyRecordCopy> copies, BooleanSupplier isWorthRetrying, Runnable onSaved) {}

    private final Environment env;

    /** By the file's name, in the order of their turns. */
    private final SequencedMap<String, List<Batch>> unsaved = new LinkedHashMap<>();

    private boolean isBusy;

    CopySaver(Environment env) {
        this.env = env;
    }

    void add(CopyFile file, List<IdempotencyRecordCopy> copies, BooleanSupplier isWorthRetrying, Runnable onSaved) {
        unsaved.computeIfAbsent(file.name(), _ -> new ArrayList<>())
                .add(new Batch(file, copies, isWorthRetrying, onSaved));
        if (!isBusy) {
            saveNext();
        }
    }

    List<IdempotencyRecordCopy> unsavedIn(CopyFile file) {
        return unsaved.getOrDefault(file.name(), List.of()).stream()
                .flatMap(batch -> batch.copies().stream())
                .toList();
    }

    private void saveNext() {
        isBusy = !unsaved.isEmpty();
        if (isBusy) {
            List<Batch> waiting = unsaved.firstEntry().getValue();
            List<Batch> taken = List.copyOf(waiting);
            CopyFile file = taken.getFirst().file();
            List<IdempotencyRecordCopy> copies = unsavedIn(file);
            env.runRetryable(Lane.UPKEEP, "keeping copies of receipts", () -> file.add(copies), isSaved -> {
                if (isSaved) {
                    waiting.subList(0, taken.size()).clear();
                } else {
                    waiting.removeIf(batch -> !batch.isWorthRetrying().getAsBoolean());
                }
                unsaved.remove(file.name());
                if (!waiting.isEmpty()) {
                    unsaved.put(file.name(), waiting);
                }
                env.loop().schedule(isSaved ? REST_MILLIS : RETRY_MILLIS, this::saveNext);
                if (isSaved) {
                    taken.forEach(batch -> batch.onSaved().run());
                }
            });
        }
    }
}
