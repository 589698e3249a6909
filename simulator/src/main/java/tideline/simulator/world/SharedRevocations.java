package tideline.simulator.world;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tideline.sync.host.Revocations;

/** Revoked certificates that all of a fleet knows, so that no list need cross a link. */
final class SharedRevocations implements Revocations {
    private final Set<String> certificates = new HashSet<>();
    private long digest;

    void add(String certificate) {
        certificates.add(certificate);
    }

    void changeDigest() {
        digest++;
    }

    @Override
    public boolean isRevoked(String certificate) {
        return certificates.contains(certificate);
    }

    @Override
    public long digest() {
        return digest;
    }

    @Override
    public List<byte[]> lists() {
        return List.of();
    }

    @Override
    public boolean merge(String peer, List<byte[]> lists) {
        return false;
    }
}
