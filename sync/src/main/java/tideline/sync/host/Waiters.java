package tideline.sync.host;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Clients' {@code wait_for} conditions. The server bounds their number, and cancels them when they time out. */
public final class Waiters {
    private record Waiter(BooleanSupplier condition, Runnable then) {}

    private final Set<Waiter> waiters = new LinkedHashSet<>();

    /** Runs {@code then} once the condition holds, which may be at once. Returns the way to cancel. */
    public Runnable await(BooleanSupplier condition, Runnable then) {
        Waiter waiter = new Waiter(condition, then);
        if (condition.getAsBoolean()) {
            then.run();
        } else {
            waiters.add(waiter);
        }
        return () -> waiters.remove(waiter);
    }

    public boolean isEmpty() {
        return waiters.isEmpty();
    }

    public void wake() {
        for (Waiter waiter : List.copyOf(waiters)) {
            if (waiter.condition().getAsBoolean() && waiters.remove(waiter)) {
                waiter.then().run();
            }
        }
    }
}
