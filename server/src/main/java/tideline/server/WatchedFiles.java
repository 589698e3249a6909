package tideline.server;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value read from small files that an operator may replace under a running replica. One thread refreshes it. */
final class WatchedFiles<T> implements Supplier<T> {
    private static final Logger LOG = LoggerFactory.getLogger(WatchedFiles.class);

    /** A file that is rewritten in place is empty for a moment, and an empty file of tokens lets nobody in. */
    private static final int EMPTY_POLLS_PASSED_OVER = 3;

    interface Reader<T> {
        T read() throws IOException, GeneralSecurityException;
    }

    private final String what;
    private final List<Path> files;
    private final Reader<T> reader;
    private byte[][] contents;
    private int emptyPolls;
    private volatile T value;
    private volatile @Nullable String warning;

    WatchedFiles(String what, List<Path> files, Reader<T> reader) throws IOException, GeneralSecurityException {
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

    /** Files that make no sense leave the last good value in force. */
    void refresh() {
        byte[][] latest = contents(files);
        boolean isEmptied = IntStream.range(0, latest.length)
                .anyMatch(i -> latest[i].length == 0 && contents[i].length > 0 && Files.isReadable(files.get(i)));
        emptyPolls = isEmptied ? emptyPolls + 1 : 0;
        if (Arrays.deepEquals(latest, contents) || (isEmptied && emptyPolls <= EMPTY_POLLS_PASSED_OVER)) {
            return;
        }
        contents = latest;
        try {
            value = reader.read();
            warning = null;
            LOG.info("reloaded {}", what);
        } catch (IOException | GeneralSecurityException e) {
            warning =
                    "kept the previous %s, and would not start again with the new ones: %s".formatted(what, explain(e));
            LOG.warn("{}", warning);
        }
    }

    /** Null unless the files, as they are now, cannot be used. */
    @Nullable
    String warning() {
        return warning;
    }

    /** For the commonest two, the exception's message is a bare path. */
    static String explain(Exception failure) {
        return switch (failure) {
            case NoSuchFileException missing -> "there is no " + missing.getFile();
            case AccessDeniedException denied ->
                "the user %s has no permission to read %s; mend that with chown or chmod"
                        .formatted(System.getProperty("user.name"), denied.getFile());
            default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        };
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
