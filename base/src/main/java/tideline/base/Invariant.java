package tideline.base;

/** A check that stays on in production. A replica whose invariant is broken must stop before it passes the damage on. */
public final class Invariant {
    private Invariant() {}

    @SuppressWarnings("AnnotateFormatMethod") // That annotation is not worth a dependency.
    public static void require(boolean holds, String format, Object... values) {
        if (!holds) {
            throw new IllegalStateException("broken invariant: " + format.formatted(values));
        }
    }
}
