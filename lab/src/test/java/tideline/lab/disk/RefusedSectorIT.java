package tideline.lab.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.disk.FileTrees;
import tideline.lab.Prerequisite;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.sync.model.Role;

/** RocksDB reads its own files, so only a library that is loaded into the process can refuse it a sector. */
@Timeout(180)
class RefusedSectorIT {
    private static final String REFUSE_THE_END = """
            #define _GNU_SOURCE
            #include <dlfcn.h>
            #include <errno.h>
            #include <stdlib.h>
            #include <sys/stat.h>
            #include <unistd.h>
            #define REFUSING(name) ssize_t name(int fd, void *to, size_t size, off_t at) { \\
                struct stat file, bad; \\
                if (!fstat(fd, &file) && !stat(getenv("BAD_FILE"), &bad) && file.st_ino == bad.st_ino \\
                        && file.st_dev == bad.st_dev && at + size > file.st_size - 100) { errno = EIO; return -1; } \\
                return ((__typeof__(name) *) dlsym(RTLD_NEXT, #name))(fd, to, size, at); }
            REFUSING(pread)
            REFUSING(pread64)
            """;

    @TempDir
    Path dir;

    @Test
    void aTableWhoseEndIsRefusedCostsOnlyItsOwnRecords() throws Exception {
        Notes notes = new Notes();
        try (var depot = new ReplicaProcess(ReplicaSpec.loopback("depot", Role.DEPOT, dir.resolve("depot")))) {
            depot.start();
            depot.api()
                    .send("PUT", "/v1/records/photos/1", ("{\"text\":\"" + "x".repeat(900_000) + "\"}").getBytes(UTF_8))
                    .json();
            depot.stop();
            Path table = FileTrees.children(dir.resolve("depot/store")).stream()
                    .filter(file -> file.toString().endsWith(".sst"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
            depot.start();
            notes.write(depot.api(), 5, 100);
            depot.stop();

            Path launcher = launcherRefusingTheEndOf(table);
            depot.respecify(spec -> spec.withLauncher(launcher));
            depot.start();
            assertFalse(Files.exists(dir.resolve("depot/salvage")));
            assertTrue(depot.api().status().at("/scrub/store_damaged").asBoolean());
            assertEquals(503, depot.api().get("/v1/records/photos/1").status());
            notes.assertAllOn(depot.api());
        }
    }

    private Path launcherRefusingTheEndOf(Path file) throws IOException, InterruptedException {
        Path source = Files.writeString(dir.resolve("refuse.c"), REFUSE_THE_END);
        Path library = dir.resolve("refuse.so");
        Process compiler =
                new ProcessBuilder("sh", "-c", "cc -shared -fPIC %s -o %s -ldl".formatted(source, library)).start();
        Prerequisite.require(compiler.waitFor() == 0, "there is no C compiler");
        Path launcher = Files.writeString(
                dir.resolve("launcher"),
                "#!/bin/sh\nBAD_FILE='%s' LD_PRELOAD='%s' exec '%s' \"$@\"\n"
                        .formatted(file, library, ReplicaSpec.ownLauncher()));
        assertTrue(launcher.toFile().setExecutable(true));
        return launcher;
    }
}
