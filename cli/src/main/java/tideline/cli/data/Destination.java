package tideline.cli.data;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where a backup or an export goes. A name may stand for a plain file, a link to one, a pipe or standard output. */
interface Destination extends Closeable {
    Path DASH = Path.of("-");
    Path STANDARD_OUTPUT = Path.of("/dev/stdout");

    /** Flush it before {@link #finish}, and do not close it. */
    OutputStream stream();

    /** Says that all has been written. A file is on disk when this returns. */
    void finish() throws IOException;

    /** If so, nothing else may be printed there. */
    static boolean isStandardOutput(Path name) throws IOException {
        return name.equals(DASH)
                || (Files.exists(name) && Files.exists(STANDARD_OUTPUT) && Files.isSameFile(name, STANDARD_OUTPUT));
    }

    /** @throws IllegalArgumentException if writing there would destroy something that the user has not asked to replace */
    static Destination open(Path name, boolean overwrite) throws IOException {
        if (isStandardOutput(name)) {
            return new OutputPipe(
                    new FileOutputStream(FileDescriptor.out).getChannel(), Files.isRegularFile(STANDARD_OUTPUT));
        }
        if (!Files.exists(name)) {
            if (Files.isSymbolicLink(name)) {
                throw new IllegalArgumentException(name + " is a link to " + Files.readSymbolicLink(name)
                        + ", which is not there. Check that its disk is mounted, or give that name itself");
            }
            return new OutputFile(name, overwrite);
        }
        if (Files.isRegularFile(name)) {
            return new OutputFile(name.toRealPath(), overwrite);
        }
        if (OutputPipe.isOne(name)) {
            return new OutputPipe(FileChannel.open(name, WRITE), false);
        }
        throw new IllegalArgumentException(name
                + (Files.isDirectory(name) ? " is a folder" : " is a device or a socket") + ". Name a file or a pipe");
    }
}
