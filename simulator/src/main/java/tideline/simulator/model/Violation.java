package tideline.simulator.model;

import org.jspecify.annotations.Nullable;

/** A promise or an invariant that did not hold. An error, so that no handler in the code under test can swallow it. */
public final class Violation extends AssertionError {
    public Violation(String problem) {
        super(problem);
    }

    public Violation(String problem, Throwable cause) {
        super(problem, cause);
    }

    /** The values are formatted only on failure, since checks run at every step. */
    @SuppressWarnings("AnnotateFormatMethod")
    public // The annotation is not worth a dependency.
    static void unless(boolean holds, String problem, @Nullable Object... values) {
        if (!holds) {
            throw new Violation(problem.formatted(values));
        }
    }
}
