package tideline.log;

/** When a segment's first and last writes were logged, by the wall clock. */
record ArrivalTimes(long firstMillis, long lastMillis) {
    static ArrivalTimes at(long wallMillis) {
        return new ArrivalTimes(wallMillis, wallMillis);
    }

    boolean isAfter(long wallMillis) {
        return firstMillis > wallMillis || lastMillis > wallMillis;
    }

    ArrivalTimes notAfter(long wallMillis) {
        return new ArrivalTimes(Math.min(firstMillis, wallMillis), Math.min(lastMillis, wallMillis));
    }
}
