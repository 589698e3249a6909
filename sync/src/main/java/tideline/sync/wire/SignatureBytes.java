package tideline.sync.wire;

import java.util.Arrays;
import java.util.HexFormat;

/** An encoded signature with its certificate, which is passed on as it came and is decoded only to be verified. */
public record SignatureBytes(byte[] bytes) implements Comparable<SignatureBytes> {
    /** In a fleet without certificates, and in an entry that others wrote for a member. */
    public static final SignatureBytes NONE = new SignatureBytes(new byte[0]);

    @Override
    public int compareTo(SignatureBytes other) {
        return Arrays.compare(bytes, other.bytes);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SignatureBytes that && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes);
    }
}
