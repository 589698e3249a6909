package tideline.log;

/** When a segment's first and last writes were logged, by the wall clock. */
record Arrivals(long firstMillis, long lastMillis) {
    static Arrivals at(long wallMillis) {
        return new Arrivals(wallMillis, wallMillis);
    }

    boolean isAfter(long wallMillis) {
        return firstMillis > wallMillis || lastMillis > wallMillis;
    }

    Arrivals notAfter(long wallMillis) {
        return new Arrivals(Math.min(firstMillis, wallMillis), Math.min(lastMillis, wallMillis));
    }
}
