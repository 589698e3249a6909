package tideline.cli.data;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A destination that takes bytes as they come, so that only the exit code tells its reader that they were all.
 *
 * @param isFile whether it is standard output that the shell has sent to a file
 */
record OutputPipe(FileChannel channel, boolean isFile) implements Destination {
    private static final int TYPE_BITS = 0xf000;
    private static final int PIPE = 0x1000;
    private static final int CHARACTER_DEVICE = 0x2000;

    static boolean isOne(Path name) throws IOException {
        int type = (int) Files.getAttribute(name, "unix:mode") & TYPE_BITS;
        return type == PIPE || type == CHARACTER_DEVICE;
    }

    @Override
    public OutputStream stream() {
        return Channels.newOutputStream(channel);
    }

    @Override
    public void finish() throws IOException {
        if (isFile) {
            channel.force(true);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
