package tideline.sync.receipts;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/** Adds copies to a file as they come, and waits out a disk that is full or failing. On the loop. */
final class CopySaver {
    private static final long RETRY_MILLIS = 1_000;

    private final Environment env;
    private final CopyFile file;
    private final Consumer<List<ReceiptCopy>> onSaved;
    private final List<ReceiptCopy> unsaved = new ArrayList<>();
    private boolean isSaving;
    private boolean retries = true;

    CopySaver(Environment env, CopyFile file, Consumer<List<ReceiptCopy>> onSaved) {
        this.env = env;
        this.file = file;
        this.onSaved = onSaved;
    }

    void add(List<ReceiptCopy> copies) {
        unsaved.addAll(copies);
        if (!isSaving) {
            save();
        }
    }

    void stopRetrying() {
        retries = false;
    }

    private void save() {
        List<ReceiptCopy> batch = List.copyOf(unsaved);
        isSaving = !batch.isEmpty();
        if (isSaving) {
            env.runRetryable(Lane.UPKEEP, "keeping copies of receipts", () -> file.add(batch), isSaved -> {
                if (isSaved) {
                    unsaved.subList(0, batch.size()).clear();
                    onSaved.accept(batch);
                    save();
                } else if (retries) {
                    env.loop().schedule(RETRY_MILLIS, this::save);
                }
            });
        }
    }
}
