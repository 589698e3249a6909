package tideline.lab.sim;

/**
 * What the path between two machines is like.
 *
 * @param windowBytes how much a sender may have queued and still be writable
 */
record Route(int latencyMillis, int bytesPerMilli, int windowBytes) {
    static final Route FAST = new Route(1, 10_000, 64 * 1024);

    static Route slow(int bytesPerMilli) {
        return new Route(25, bytesPerMilli, 1024);
    }
}
