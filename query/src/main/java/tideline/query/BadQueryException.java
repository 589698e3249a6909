package tideline.query;

/** A query or an index's definition makes no sense. The message names the place, and says what would be right. */
public final class BadQueryException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MAX_PLACE_CHARS = 200;

    /** @param place such as {@code selector.$or[1].severity} */
    public BadQueryException(String place, String advice) {
        super("At " + shortened(place) + ": " + advice, null, false, false);
    }

    private static String shortened(String place) {
        return place.codePointCount(0, place.length()) <= MAX_PLACE_CHARS
                ? place
                : place.substring(0, place.offsetByCodePoints(0, MAX_PLACE_CHARS)) + "...";
    }
}
