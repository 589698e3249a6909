package tideline.simulator.world;

import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.record.range.RangeSet;
import tideline.sync.host.Signatures;
import tideline.sync.model.Role;

/** Signs with a hash of the certificate and the statement. No simulated thief signs under another's certificate. */
record SimulatedSignatures(Signer self) implements Signatures {
    private static final int SIGNATURE_BYTES = 8;

    @Override
    public Signature sign(byte[] statement) {
        var out = new ByteWriter()
                .string(self.name())
                .string(self.role() == null ? "" : self.role().name());
        if (!self.grant().isAll()) {
            self.grant().writeTo(out);
        }
        byte[] certificate = out.toBytes();
        return new Signature(certificate, hashOf(certificate, statement));
    }

    @Override
    public @Nullable Signer verify(byte[] statement, Signature signature) {
        if (!Arrays.equals(signature.value(), hashOf(signature.certificate(), statement))) {
            return null;
        }
        return holderOf(signature.certificate()).signer();
    }

    /** A thief's certificate goes by its name. */
    @Override
    public Holder holderOf(byte[] certificate) {
        var in = new ByteReader(certificate);
        String name = in.string();
        String role = in.string();
        return new Holder(
                new Signer(
                        name,
                        role.isEmpty() ? null : Role.valueOf(role),
                        in.remaining() == 0 ? RangeSet.ALL : RangeSet.readFrom(in)),
                name);
    }

    private static byte[] hashOf(byte[] certificate, byte[] statement) {
        MessageDigest digest = Checksums.sha256();
        digest.update(certificate);
        return Arrays.copyOf(digest.digest(statement), SIGNATURE_BYTES);
    }
}
