package tideline.record.update;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Takes back what a request has changed so far, when a later edit of that request is refused. */
public final class UndoLog {
    private final Deque<Runnable> steps = new ArrayDeque<>();

    public void add(Runnable undo) {
        steps.push(undo);
    }

    /** @param value null to remove the key */
    public <K, V> void put(Map<K, V> map, K key, @Nullable V value) {
        V old = value == null ? map.remove(key) : map.put(key, value);
        add(() -> map.compute(key, (_, _) -> old));
    }

    public void keep() {
        steps.clear();
    }

    public void undo() {
        steps.forEach(Runnable::run);
        steps.clear();
    }
}
