package tideline.sync.trust;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.log.outbox.Parcel;
import tideline.sync.host.Environment;
import tideline.sync.host.Signatures;
import tideline.sync.host.Signatures.Signature;

/** A writer's signature on a parcel, with which a neighbour can carry the parcel and cannot alter it. From any thread. */
public final class ParcelSeal {
    private ParcelSeal() {}

    /** Signs a parcel that has writes of this replica's, unless somebody has signed it. */
    public static Parcel sign(Parcel parcel, Environment env) {
        if (!(env.signatures() instanceof Signatures signatures)
                || parcel.signature().length > 0
                || parcel.lastTags().writtenBy(env.name(), env.lineage()).isEmpty()) {
            return parcel;
        }
        var out = new ByteWriter();
        signatures.sign(parcel.signedBytes()).writeTo(out);
        return parcel.withSignature(out.toBytes());
    }

    /** The member whose good signature the parcel has, if any. That speaks only for the member's own writes in it. */
    public static @Nullable String signerOf(Parcel parcel, Environment env) {
        if (!(env.signatures() instanceof Signatures signatures) || parcel.signature().length == 0) {
            return null;
        }
        try {
            Signature signature = Signature.readFrom(new ByteReader(parcel.signature()));
            return signatures.verify(parcel.signedBytes(), signature) instanceof Signatures.Signer signer
                    ? signer.name()
                    : null;
        } catch (MalformedException _) {
            return null;
        }
    }
}
