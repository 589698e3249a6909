package tideline.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.text.UserText;

/** A value read from small files that an operator may replace under a running replica. One thread refreshes it. */
final class WatchedFiles<T> implements Supplier<T> {
    private static final Logger LOG = LoggerFactory.getLogger(WatchedFiles.class);

    /** A file that is rewritten in place is empty for a moment, and an empty file of tokens lets nobody in. */
    private static final int EMPTY_POLLS_PASSED_OVER = 3;

    /** One that is rewritten all the time may happen to be empty at a few polls in a row, but not at so many. */
    private static final int MOST_EMPTY_POLLS = 20;

    /** One file at one moment: its text, or else why it could not be read. */
    record Reading(@Nullable String text, @Nullable String problem) {
        String require() throws IOException {
            if (text == null) {
                throw new IOException(problem);
            }
            return text;
        }

        boolean isEmpty() {
            return "".equals(text);
        }
    }

    interface Reader<T> {
        /** @param files as they were when the change was noticed. A second reading may be of a later rewrite. */
        T read(List<Reading> files) throws IOException, GeneralSecurityException;
    }

    private final String what;
    private final List<Path> files;
    private final Reader<T> reader;
    private List<Reading> contents;
    private List<Long> modifiedMillis = List.of();
    private int emptyPolls;
    private int unmodifiedPolls;
    private volatile T value;
    private volatile @Nullable String warning;

    WatchedFiles(String what, List<Path> files, Reader<T> reader) throws IOException, GeneralSecurityException {
        this.what = what;
        this.files = files;
        this.reader = reader;
        this.contents = readAll(files);
        this.value = reader.read(contents);
    }

    @Override
    public T get() {
        return value;
    }

    /** Files that make no sense leave the last good value in force. */
    void refresh() {
        List<Reading> latest = readAll(files);
        boolean isEmptied = IntStream.range(0, latest.size())
                .anyMatch(i -> latest.get(i).isEmpty() && !contents.get(i).isEmpty());
        List<Long> modified =
                files.stream().map(file -> file.toFile().lastModified()).toList();
        emptyPolls = isEmptied ? emptyPolls + 1 : 0;
        unmodifiedPolls = !isEmptied ? 0 : modified.equals(modifiedMillis) ? unmodifiedPolls + 1 : 1;
        modifiedMillis = modified;
        boolean mayBeFilled = isEmptied && unmodifiedPolls <= EMPTY_POLLS_PASSED_OVER && emptyPolls < MOST_EMPTY_POLLS;
        if (latest.equals(contents) || mayBeFilled) {
            return;
        }
        contents = latest;
        try {
            value = reader.read(latest);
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
    private static List<Reading> readAll(List<Path> files) {
        List<Reading> readings = new ArrayList<>();
        for (Path file : files) {
            try {
                readings.add(new Reading(UserText.read(file, ISO_8859_1), null));
            } catch (IOException failure) {
                readings.add(new Reading(null, explain(failure)));
            }
        }
        return readings;
    }
}
