package tideline.record.projection;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import tideline.base.bytes.Checksums;

/** A short JSON value that stands in for any other, and tells it from the rest. The digest of a digest is that digest. */
public final class ValueDigest {
    /** Eight hex digits in quotes. */
    private static final int MOST_BYTES = 10;

    /** Release 0.4.0 sends this in place of every value, so it is no value's digest. */
    private static final byte[] UNTOLD = {'0'};

    private ValueDigest() {}

    public static byte[] of(byte[] json) {
        return json.length <= MOST_BYTES && !Arrays.equals(json, UNTOLD)
                ? json
                : ('"' + HexFormat.of().toHexDigits(Checksums.of(json, 0, json.length)) + '"').getBytes(UTF_8);
    }

    /** Each may be a value or its digest. */
    public static boolean mayBeSame(byte[] asked, byte[] stored) {
        return Arrays.equals(asked, UNTOLD) || Arrays.equals(of(asked), of(stored));
    }
}
