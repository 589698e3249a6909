package tideline.server.certs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.security.SecureRandom;
import tideline.base.bytes.Checksums;

/**
 * The upper half of a serial number, which all the certificates of one name share until that name is revoked. To revoke one
 * is to revoke them all, so an authority that was restored from a backup also reaches those that it has no record of.
 */
record SerialFamily(BigInteger id) {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int BITS = 127;
    private static final int OWN_BITS = 64;
    private static final int LEAST_BITS = 97;

    /** A number of another length was not drawn here, and may be a mere count, so it stands alone. */
    static SerialFamily of(BigInteger serial) {
        boolean isOurs = serial.signum() > 0 && serial.bitLength() >= LEAST_BITS && serial.bitLength() <= BITS;
        return new SerialFamily(isOurs ? serial.shiftRight(OWN_BITS).shiftLeft(OWN_BITS) : serial);
    }

    /** @param generation how often that name has been revoked */
    static SerialFamily of(byte[] authorityKey, String name, int generation) {
        var sha = Checksums.sha256();
        sha.update(authorityKey);
        var hash = new BigInteger(1, sha.digest((generation + " " + name).getBytes(UTF_8)));
        return of(hash.shiftRight(sha.getDigestLength() * Byte.SIZE - BITS).setBit(BITS - 1));
    }

    BigInteger newSerial() {
        return id.xor(new BigInteger(OWN_BITS, RANDOM));
    }
}
