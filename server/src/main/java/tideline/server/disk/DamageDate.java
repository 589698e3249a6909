package tideline.server.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;

/**
 * When a start last found damage on this disk. The damage may be repaired within a second, and the train switched off
 * before it reaches a depot, but an operator must still hear of it. Thread-safe.
 */
public final class DamageDate {
    private static final Logger LOG = LoggerFactory.getLogger(DamageDate.class);

    private final Path file;
    private volatile @Nullable Long seconds;

    public DamageDate(Path file) {
        this.file = file;
        seconds = ChecksummedFile.load(file, ByteReader::signedLong).orElse(null);
    }

    /** Since 1970, or null if no damage has been found. */
    public @Nullable Long seconds() {
        return seconds;
    }

    public void setToNow() {
        long now = Instant.now().getEpochSecond();
        seconds = now;
        try {
            ChecksummedFile.save(file, new ByteWriter().signedLong(now));
        } catch (IOException e) {
            LOG.warn("cannot write {}, so this damage is reported only until the next start: {}", file, e.toString());
        }
    }
}
