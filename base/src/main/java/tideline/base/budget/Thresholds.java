package tideline.base.budget;

/**
 * The sizes at which the store changes its ways: where a row becomes an overflow, a page ends, or a file is begun. The
 * simulator shrinks them all, so that a few hundred small writes reach every path.
 *
 * <p>They are constants, since hot loops test them, and so are chosen once for the whole process.
 */
public final class Thresholds {
    private static boolean areShrunken;
    private static boolean areInUse;

    private Thresholds() {}

    public static synchronized int of(int shipped, int shrunken) {
        areInUse = true;
        return areShrunken ? shrunken : shipped;
    }

    /**
     * Lets a few hundred writes reach every path, a gain that was not measured by itself. Off because a store that is
     * made afterwards can be read only with the same thresholds, so only the simulator turns it on. See
     * journal/store-simulation.md.
     */
    public static synchronized void shrink() {
        if (areInUse && !areShrunken) {
            throw new IllegalStateException("the shipped thresholds are already in use");
        }
        areShrunken = true;
    }
}
