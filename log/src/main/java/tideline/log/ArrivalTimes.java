package tideline.log;

/** When a segment's first and last writes were logged, by the time of {@link Log#resumeMillis}. */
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
