package tideline.store;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Work for every core. */
final class Parallel {
    private Parallel() {}

    /** Unlike a bare parallel stream, throws only once no task is running, so that the caller may clean up. */
    static <T> void forEach(List<T> items, Consumer<T> task) {
        AtomicReference<RuntimeException> failure = new AtomicReference<>();
        items.parallelStream().forEach(item -> {
            try {
                if (failure.get() == null) {
                    task.accept(item);
                }
            } catch (RuntimeException e) {
                failure.compareAndSet(null, e);
            }
        });
        if (failure.get() instanceof RuntimeException first) {
            throw first;
        }
    }
}
