package tideline.lab.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.certs.CertificateAuthority;
import tideline.server.certs.Credentials;
import tideline.server.certs.RevocationStore;

class RevocationOnFullDiskIT {
    @Test
    void revocationsThatAreLearntOnAFullDiskOutlastRestarts(@TempDir Path dir) throws Exception {
        var authority = CertificateAuthority.create(dir.resolve("authority"), "fleet");
        Path tls = authority.issue("depot", List.of(), Duration.ofDays(1));
        var beforeAnyRevocation = new Credentials(tls, "depot");
        try (var disk = Mount.tmpfs(dir.resolve("disk"), "1m")) {
            start(disk, beforeAnyRevocation);

            for (int count = 1; count <= 3; count++) {
                disk.fill();
                authority.issue("train-" + count, List.of(), Duration.ofDays(1));
                authority.revoke(List.of("train-" + count));
                start(disk, new Credentials(tls, "depot"));

                assertEquals(count, start(disk, beforeAnyRevocation).certificateCount());
            }
        }
    }

    private static RevocationStore start(Mount disk, Credentials credentials) throws Exception {
        var store = new RevocationStore(disk.path());
        store.adopt(credentials);
        store.save();
        return store;
    }
}
