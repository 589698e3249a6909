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
import tideline.clock.Lineage;
import tideline.lab.Prerequisite;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.store.RocksStore;
import tideline.store.rocks.TableEnds;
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

    /** Like a disk that replaces a bad sector when it is written. The file is bad while a link to it exists. */
    private static final String HEAL_BY_WRITING = """
            #define HEALING(name) ssize_t name(int fd, const void *from, size_t size, off_t at) { \\
                struct stat file, bad; \\
                if (!fstat(fd, &file) && !stat(getenv("BAD_FILE"), &bad) && file.st_ino == bad.st_ino \\
                        && file.st_dev == bad.st_dev && at + size >= file.st_size) unlink(getenv("BAD_FILE")); \\
                return ((__typeof__(name) *) dlsym(RTLD_NEXT, #name))(fd, from, size, at); }
            HEALING(pwrite)
            HEALING(pwrite64)
            """;

    /** A process that opens a store, links to the table that is to be refused, and checks the files as for a peer. */
    static final class FileCheck {
        private FileCheck() {}

        static void main(String[] args) throws IOException {
            Path folder = Path.of(args[0]);
            try (RocksStore store = RocksStore.open(folder, new Lineage())) {
                new TableEnds(folder).review();
                Files.createSymbolicLink(Path.of(args[1]), largestTableIn(folder));
                store.fileChecks().forEach(file -> file.run());
            }
        }
    }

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
            Path table = largestTableIn(dir.resolve("depot/store"));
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

    @Test
    void aCheckOfTheFilesWritesARefusedEndAgain() throws Exception {
        try (var depot = new ReplicaProcess(ReplicaSpec.loopback("depot", Role.DEPOT, dir.resolve("depot")))) {
            depot.start();
            new Notes().write(depot.api(), 5, 100);
            depot.stop();
        }
        Path link = dir.resolve("refused");
        Path output = dir.resolve("output");
        var check = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        FileCheck.class.getName(),
                        dir.resolve("depot/store").toString(),
                        link.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        check.environment().put("BAD_FILE", link.toString());
        check.environment()
                .put("LD_PRELOAD", compile(REFUSE_THE_END + HEAL_BY_WRITING).toString());

        assertEquals(0, check.start().waitFor(), Files.readString(output));
        assertFalse(Files.exists(link));
    }

    private static Path largestTableIn(Path store) {
        return FileTrees.children(store).stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
    }

    private Path compile(String code) throws IOException, InterruptedException {
        Path source = Files.writeString(dir.resolve("refuse.c"), code);
        Path library = dir.resolve("refuse.so");
        Process compiler =
                new ProcessBuilder("sh", "-c", "cc -shared -fPIC %s -o %s -ldl".formatted(source, library)).start();
        Prerequisite.require(compiler.waitFor() == 0, "there is no C compiler");
        return library;
    }

    private Path launcherRefusingTheEndOf(Path file) throws IOException, InterruptedException {
        Path library = compile(REFUSE_THE_END);
        Path launcher = Files.writeString(
                dir.resolve("launcher"),
                "#!/bin/sh\nBAD_FILE='%s' LD_PRELOAD='%s' exec '%s' \"$@\"\n"
                        .formatted(file, library, ReplicaSpec.ownLauncher()));
        assertTrue(launcher.toFile().setExecutable(true));
        return launcher;
    }
}
