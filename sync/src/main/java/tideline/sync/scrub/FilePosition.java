package tideline.sync.scrub;

/**
 * How far a pass over the store's files has come.
 *
 * @param file the number of the last that was checked, or 0 between passes
 * @param lastFile the newest when the pass began. Without that, a pass over a store that grows fast would never end
 */
record FilePosition(long file, long lastFile) {
    static final FilePosition START = new FilePosition(0, 0);
}
