package tideline.testkit;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import tideline.base.disk.FileTrees;

/** Reaches the files that this process has open, even those that have lost their names. Linux only. */
public final class OpenFiles {
    private OpenFiles() {}

    /** In the one open file that was made in this folder. */
    public static void flipBit(Path folder, long offset) throws IOException {
        for (Path descriptor : FileTrees.children(Path.of("/proc/self/fd"))) {
            if (isIn(folder.toRealPath(), descriptor)) {
                try (var file = new RandomAccessFile(descriptor.toFile(), "rw")) {
                    file.seek(offset);
                    int value = file.read();
                    file.seek(offset);
                    file.write(value ^ 1);
                }
                return;
            }
        }
        throw new IllegalStateException("no file is open in " + folder);
    }

    private static boolean isIn(Path folder, Path descriptor) {
        try {
            return folder.equals(Files.readSymbolicLink(descriptor).getParent());
        } catch (IOException _) {
            // It has been closed since it was listed.
            return false;
        }
    }
}
