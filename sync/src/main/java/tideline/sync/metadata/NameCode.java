package tideline.sync.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.Random;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * A depot's name, as well as it can be spelt by deleting {@link SpareMarks}. Every name has just half of the bits, so two
 * that were spelt over each other fit no name, and are never taken for a third.
 */
public record NameCode(int bits) {
    static final int BITS = 24;

    private static final String PREFIX = "unknown-depot-";
    private static final Pattern STAND_IN = Pattern.compile(PREFIX + "[0-9a-f]{" + BITS / 4 + "}");

    /** That of a {@link #standIn} is the code that it stands for. */
    public static NameCode of(String name) {
        if (isStandIn(name)) {
            return new NameCode(HexFormat.fromHexDigits(name.substring(PREFIX.length())));
        }
        // This generator's sequence is specified, and so the same under every Java.
        var random = new Random(UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getLeastSignificantBits());
        int bits = 0;
        while (Integer.bitCount(bits) < BITS / 2) {
            bits |= 1 << random.nextInt(BITS);
        }
        return new NameCode(bits);
    }

    public static boolean isStandIn(String name) {
        return STAND_IN.matcher(name).matches();
    }

    /** A crash may have cut the spelling short. */
    public boolean fits(String name) {
        return !isStandIn(name) && (bits & ~of(name).bits) == 0;
    }

    /** What the depot is called until a name that fits is heard of. */
    String standIn() {
        return PREFIX + HexFormat.of().toHexDigits(bits, BITS / 4);
    }
}
