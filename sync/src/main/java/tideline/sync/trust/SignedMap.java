package tideline.sync.trust;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.sync.host.Signatures;
import tideline.sync.host.Signatures.Signature;
import tideline.sync.host.Signatures.Signer;
import tideline.sync.model.Role;

/**
 * A depot's word that some writes exist. It bounds what a train's snapshot may claim, since no seal covers a snapshot.
 *
 * @param writes each clock up to its tick. A clock's ancestors count only if they are listed too, since the reader may know
 *     them only from the train that it is checking.
 * @param settled those of the writes that two depots had logged. Only the loss of one of these calls for a train's snapshot,
 *     since a train has sealed parcels of the others.
 */
public record SignedMap(ClockMap writes, ClockMap settled, Signature signature) {
    /** A parcel's signed bytes begin with its flags, which never have this value. */
    private static final int KIND = 0xff;

    public static SignedMap sign(ClockMap writes, ClockMap settled, Signatures signatures) {
        return new SignedMap(writes, settled, signatures.sign(statementOf(writes, settled)));
    }

    /** Null unless the signature is good, and is a depot's. */
    static @Nullable SignedMap verify(ClockMap writes, ClockMap settled, Signature signature, Signatures signatures) {
        return signatures.verify(statementOf(writes, settled), signature) instanceof Signer signer
                        && signer.role() == Role.DEPOT
                ? new SignedMap(writes, settled, signature)
                : null;
    }

    private static byte[] statementOf(ClockMap writes, ClockMap settled) {
        var out = new ByteWriter().oneByte(KIND);
        writes.writeTo(out);
        settled.writeChanges(writes, out);
        return out.toBytes();
    }
}
