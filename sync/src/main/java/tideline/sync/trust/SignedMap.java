package tideline.sync.trust;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.sync.host.Signatures;
import tideline.sync.host.Signatures.Signature;
import tideline.sync.host.Signatures.Signer;
import tideline.sync.model.Role;

/**
 * Somebody's word that some writes exist. A depot may give it for any writes, and a train only for its own.
 *
 * @param writes each clock up to its tick. A clock's ancestors count only if they are listed too, since the reader may know
 *     them only from the train that it is checking.
 */
public record SignedMap(ClockMap writes, Signature signature, boolean isByDepot) {
    /** A parcel's signed bytes begin with its flags, which never have this value. */
    private static final int KIND = 0xff;

    /** More than a train has clocks, and little to keep if it is a thief. */
    static final int MOST_OWN_CLOCKS = 1_024;

    public static SignedMap sign(ClockMap writes, Signatures signatures) {
        return new SignedMap(
                writes, signatures.sign(statementOf(writes)), signatures.self().role() == Role.DEPOT);
    }

    /** Null unless the signature is good, and is that of somebody who may speak for all these writes. */
    static @Nullable SignedMap verify(ClockMap writes, Signature signature, Signatures signatures) {
        if (!(signatures.verify(statementOf(writes), signature) instanceof Signer signer)) {
            return null;
        }
        boolean isByDepot = signer.role() == Role.DEPOT;
        return isByDepot || areOwn(writes, signer.name()) ? new SignedMap(writes, signature, isByDepot) : null;
    }

    /** Whether the authority that it was signed under has been replaced, so that peers ignore it. */
    boolean hasLapsed(Signatures signatures) {
        return !signatures.isFromAuthority(signature.certificate());
    }

    /** An estimate, in which the signature and its certificate take a kilobyte. */
    long heapBytes() {
        return 1_024 + 2L * Long.BYTES * writes.size();
    }

    private static boolean areOwn(ClockMap writes, String writer) {
        return writes.size() <= MOST_OWN_CLOCKS
                && writes.heads().stream().allMatch(tag -> Clock.isBound(tag.clock(), writer));
    }

    private static byte[] statementOf(ClockMap writes) {
        var out = new ByteWriter().oneByte(KIND);
        writes.writeTo(out);
        return out.toBytes();
    }
}
