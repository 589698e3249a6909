package tideline.store.api;

/**
 * The check of one of a store's files.
 *
 * @param number is higher for a later file, and the same after a restart
 * @param read reads the file through, past any cache of the store's own, and throws {@link StoreDamagedException} if it is
 *     damaged. From any thread; it blocks.
 */
public record FileCheck(long number, long sizeBytes, Runnable read) {
    public void run() {
        read.run();
    }
}
