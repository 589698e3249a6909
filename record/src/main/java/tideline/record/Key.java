package tideline.record;

/** Where a record is found. */
public record Key(String collection, String id) {
    public static final int MAX_COLLECTION_BYTES = 64;
    public static final int MAX_ID_BYTES = 256;

    /** Whether a name matches {@code [a-z][a-z0-9_-]{0,63}}. */
    public static boolean isCollection(String name) {
        return !name.isEmpty()
                && name.length() <= MAX_COLLECTION_BYTES
                && isLetter(name.charAt(0))
                && name.chars().allMatch(c -> isLetter(c) || (c >= '0' && c <= '9') || c == '_' || c == '-');
    }

    private static boolean isLetter(int c) {
        return c >= 'a' && c <= 'z';
    }
}
