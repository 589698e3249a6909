package tideline.sync.trust;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.sync.host.Signatures.Signature;
import tideline.sync.wire.WireFields;

/**
 * Writes or reads one sequence of signed maps, on a link or in a file. A depot signs a few maps a second, so each is written
 * as its changes from an earlier one, and a certificate is left out if it is the last one again:
 *
 * <pre>changes, deflated  certificate, or nothing  signature</pre>
 */
public final class SignedMapCoder {
    private static final int MOST_INFLATED_BYTES = 8 << 20;

    record Unverified(ClockMap writes, Signature signature) {}

    /** Remembers its last answer, because a depot sends the same changes to hundreds of trains. For one thread. */
    public static final class Changes {
        private ClockMap base = ClockMap.EMPTY;
        private ClockMap map = ClockMap.EMPTY;
        private byte[] deflated = {};

        byte[] between(ClockMap from, ClockMap to) {
            if (deflated.length == 0 || !to.equals(map) || !from.equals(base)) {
                var out = new ByteWriter();
                to.writeChanges(from, out);
                try (InputStream in = new DeflaterInputStream(new ByteArrayInputStream(out.toBytes()))) {
                    deflated = in.readAllBytes();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                base = from;
                map = to;
            }
            return deflated;
        }
    }

    private ClockMap base;
    private byte[] certificate = {};

    /** @param base a map that the other end also starts from */
    public SignedMapCoder(ClockMap base) {
        this.base = base;
    }

    public byte[] write(SignedMap signed, Changes changes) {
        byte[] signers = signed.signature().certificate();
        byte[] coded = new ByteWriter()
                .sized(changes.between(base, signed.writes()))
                .sized(Arrays.equals(signers, certificate) ? new byte[0] : signers)
                .sized(signed.signature().value())
                .toBytes();
        moveOn(signed.writes(), signers);
        return coded;
    }

    /** @throws MalformedException if the bytes are damaged */
    Unverified read(byte[] coded) {
        var in = new ByteReader(coded);
        ClockMap writes = WireFields.bounded(ClockMap.readChanges(base, new ByteReader(inflate(in.sized()))));
        byte[] signers = in.sized();
        moveOn(writes, signers.length == 0 ? certificate : signers);
        return new Unverified(writes, new Signature(certificate, in.sized()));
    }

    /** A map of a few clocks would be a poor base for the next map of the whole fleet. */
    private void moveOn(ClockMap writes, byte[] signers) {
        base = 2 * writes.size() >= base.size() ? writes : base;
        certificate = signers;
    }

    private static byte[] inflate(byte[] deflated) {
        try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(deflated))) {
            return in.readNBytes(MOST_INFLATED_BYTES);
        } catch (IOException _) {
            throw new MalformedException("a signed map does not inflate");
        }
    }
}
