package tideline.lab.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import tideline.lab.Prerequisite;

/** A small real file system. A test that needs one is skipped, and says why, on a machine that will not mount it. */
record Mount(Path path) implements AutoCloseable {
    static Mount tmpfs(Path path, String size) throws Exception {
        runOrSkip(
                "mount",
                "-t",
                "tmpfs",
                "-o",
                "size=" + size,
                "tmpfs",
                Files.createDirectories(path).toString());
        return new Mount(path);
    }

    /** Formats the image, as a sparse file, if it is new. */
    static Mount ext4(Path path, Path image) throws Exception {
        if (!Files.exists(image)) {
            runOrSkip("mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_journal_init=0", image.toString(), "128M");
        }
        runOrSkip(
                "mount",
                "-o",
                "loop",
                image.toString(),
                Files.createDirectories(path).toString());
        return new Mount(path);
    }

    /** Many kernels lack it, and only there is the test skipped even in CI. */
    static Mount btrfs(Path path, Path image) throws Exception {
        try (var file = new RandomAccessFile(image.toFile(), "rw")) {
            file.setLength(128 << 20);
        }
        runOrSkip("mkfs.btrfs", "-q", image.toString());
        try {
            run(
                    "mount",
                    "-o",
                    "loop",
                    image.toString(),
                    Files.createDirectories(path).toString());
        } catch (IOException refusal) {
            // Only now, since the attempt loads the module if there is one.
            assumeTrue(Files.readString(Path.of("/proc/filesystems")).contains("btrfs"), "this kernel has no Btrfs");
            Prerequisite.require(false, "mount failed here: " + refusal.getMessage());
        }
        return new Mount(path);
    }

    /** Takes every free byte, as another program might. */
    void fill() {
        assertThrows(IOException.class, () -> {
            try (OutputStream out = Files.newOutputStream(path.resolve("ballast"), CREATE, APPEND)) {
                while (true) {
                    out.write(new byte[4096]);
                }
            }
        });
    }

    void free() throws IOException {
        Files.delete(path.resolve("ballast"));
    }

    @Override
    public void close() throws IOException {
        new ProcessBuilder("umount", "--lazy", path.toString()).start().onExit().join();
    }

    private static void run(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(output);
        }
    }

    private static void runOrSkip(String... command) throws InterruptedException {
        try {
            run(command);
        } catch (IOException refusal) {
            Prerequisite.require(false, command[0] + " failed here: " + refusal.getMessage());
        }
    }
}
