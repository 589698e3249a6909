package tideline.sync.host;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.sync.model.Role;

/** Signs with the key of this replica's certificate, and verifies what any member of the fleet has signed. Thread-safe. */
public interface Signatures {
    /** The holder of a certificate, with the role that it states, if it states one. */
    record Signer(String name, @Nullable Role role) {}

    /** It has the signer's certificate, so that anybody who knows the fleet's authority can verify it. */
    record Signature(byte[] certificate, byte[] value) {
        public void writeTo(ByteWriter out) {
            out.sized(certificate).sized(value);
        }

        public static Signature readFrom(ByteReader in) {
            return new Signature(in.sized(), in.sized());
        }
    }

    /** What this replica's own certificate says at present. */
    Signer self();

    Signature sign(byte[] statement);

    /** The name by which {@link Revocations} knows the certificate of a signature that has been verified. */
    String labelOf(byte[] certificate);

    /** Whether an authority that the fleet has at present issued this certificate. */
    boolean isFromAuthority(byte[] certificate);

    /**
     * Null unless the holder of a certificate from the fleet's authority signed these bytes. That certificate may since have
     * been revoked or have expired, because trains still carry the last writes of a depot that is revoked when it dies.
     */
    @Nullable
    Signer verify(byte[] statement, Signature signature);
}
