package tideline.record;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The rule for a user's name, which each of the user's writes carries. */
public final class UserName {
    public static final String FORM = "[A-Za-z0-9][A-Za-z0-9._@-]{0,63}";

    private static final int MAX_BYTES = 64;

    private static final boolean[] ALLOWED = new boolean[256];

    static {
        "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._@-"
                .chars()
                .forEach(character -> ALLOWED[character] = true);
    }

    private UserName() {}

    /** Whether it matches {@link #FORM}. */
    public static boolean isLegal(String name) {
        byte[] bytes = name.getBytes(UTF_8);
        return isLegal(bytes, 0, bytes.length);
    }

    public static boolean isLegal(byte[] text, int offset, int length) {
        boolean isLegal = length > 0 && length <= MAX_BYTES && Character.isLetterOrDigit(text[offset] & 0xff);
        for (int i = 0; isLegal && i < length; i++) {
            isLegal = ALLOWED[text[offset + i] & 0xff];
        }
        return isLegal;
    }
}
