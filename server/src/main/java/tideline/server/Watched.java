package tideline.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value read from small files that an operator may replace under a running replica. One thread refreshes it. */
final class Watched<T> implements Supplier<T> {
    private static final Logger LOG = LoggerFactory.getLogger(Watched.class);

    interface Reader<T> {
        T read() throws IOException, GeneralSecurityException;
    }

    private final String what;
    private final List<Path> files;
    private final Reader<T> reader;
    private byte[][] contents;
    private volatile T value;

    Watched(String what, List<Path> files, Reader<T> reader) throws IOException, GeneralSecurityException {
        this.what = what;
        this.files = files;
        this.reader = reader;
        this.contents = contents(files);
        this.value = reader.read();
    }

    @Override
    public T get() {
        return value;
    }

    /** Returns whether there is a new value. Files that make no sense leave the last good one in force. */
    boolean refresh() {
        byte[][] latest = contents(files);
        if (Arrays.deepEquals(latest, contents)) {
            return false;
        }
        contents = latest;
        try {
            value = reader.read();
            LOG.info("reloaded {}", what);
            return true;
        } catch (IOException | GeneralSecurityException e) {
            LOG.warn("kept the previous {}, as the new files cannot be used: {}", what, e.toString());
            return false;
        }
    }

    // Contents, not times: copying tools preserve times, and a train's clock jumps.
    private static byte[][] contents(List<Path> files) {
        List<byte[]> contents = new ArrayList<>();
        for (Path file : files) {
            try {
                contents.add(Files.readAllBytes(file));
            } catch (IOException _) {
                contents.add(new byte[0]);
            }
        }
        return contents.toArray(byte[][]::new);
    }
}
