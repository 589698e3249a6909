package tideline.simulator.world;

import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.sync.host.Signatures;
import tideline.sync.model.Role;

/** Signs with a hash of the certificate and the statement. No simulated thief signs under another's certificate. */
record SimulatedSignatures(Signer self, int authority, Runnable onVerify) implements Signatures {
    private static final int SIGNATURE_BYTES = 8;

    SimulatedSignatures(Signer self, int authority) {
        this(self, authority, () -> {});
    }

    @Override
    public Signature sign(byte[] statement) {
        byte[] certificate = new ByteWriter()
                .oneByte(authority)
                .string(self.name())
                .string(self.role() == null ? "" : self.role().name())
                .toBytes();
        return new Signature(certificate, hashOf(certificate, statement));
    }

    /** A simulated signature does not say which of its holder's keys made it, so it never counts as revoked. */
    @Override
    public String labelOf(byte[] certificate) {
        return "";
    }

    @Override
    public boolean isFromAuthority(byte[] certificate) {
        return certificate.length > 0 && certificate[0] == authority;
    }

    @Override
    public @Nullable Signer verify(byte[] statement, Signature signature) {
        onVerify.run();
        if (!isFromAuthority(signature.certificate())
                || !Arrays.equals(signature.value(), hashOf(signature.certificate(), statement))) {
            return null;
        }
        var in = new ByteReader(signature.certificate());
        in.oneByte();
        String name = in.string();
        String role = in.string();
        return new Signer(name, role.isEmpty() ? null : Role.valueOf(role));
    }

    private static byte[] hashOf(byte[] certificate, byte[] statement) {
        MessageDigest digest = Checksums.sha256();
        digest.update(certificate);
        return Arrays.copyOf(digest.digest(statement), SIGNATURE_BYTES);
    }
}
