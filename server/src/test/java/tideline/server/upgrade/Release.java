package tideline.server.upgrade;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import tideline.record.range.Scope;
import tideline.server.Config;
import tideline.server.Config.Security;
import tideline.server.StartupException;
import tideline.server.TestServer;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;

/**
 * What an earlier release wrote and said, unpacked. src/test/releases/record.py made it with that release's own
 * programs, and describes it. Once that is out, it is never made again: if a test of it fails, the fleet cannot be upgraded.
 */
record Release(String name, Path root) {
    /** The logs' writes arrived on the day of the recording, and must not have aged out since. */
    private static final Duration FOR_EVER = Duration.ofDays(100 * 365);

    static Release unpack(String name, Path into) throws IOException {
        try (var zip = new ZipInputStream(Release.class.getResourceAsStream("/releases/" + name + ".zip"))) {
            while (zip.getNextEntry() instanceof ZipEntry entry) {
                if (entry.isDirectory()) {
                    Files.createDirectories(into.resolve(entry.getName()));
                } else {
                    Files.copy(zip, into.resolve(entry.getName()));
                }
            }
        }
        return new Release(name, into);
    }

    String text(String file) throws IOException {
        return Files.readString(root.resolve(file));
    }

    /** Runs this build on a folder such as {@code delta/train-1}. */
    TestServer serve(String folder, String... peers) throws StartupException {
        return serve(folder, Scope.ALL, peers);
    }

    TestServer serve(String folder, Scope scope, String... peers) throws StartupException {
        Path data = root.resolve(folder);
        String replica = data.getFileName().toString();
        Role role = replica.startsWith("depot") ? Role.DEPOT : Role.TRAIN;
        var settings = new ReplicaSettings(replica, role, null, List.of(peers), "railway");
        return new TestServer(new Config(
                        settings,
                        data,
                        TestServer.ANY_PORT,
                        TestServer.ANY_PORT,
                        FOR_EVER,
                        1L << 30,
                        Security.LOOPBACK_ONLY)
                .withScope(scope));
    }
}
