package tideline.server.disk;

import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.FileDisk;
import tideline.record.range.RangeSet;
import tideline.record.range.Scope;

/**
 * The file {@code scope}, which only a train that has had a scope has. The store knows its own scope, but a log that
 * outlives its store does not say which rows it was sent.
 *
 * @param logged the records of which the log has every write
 * @param shown the records that clients could read before the replica began to restore
 * @param isRetired whether the log and the store must make way for empty ones before they are opened again
 */
public record SavedScope(Scope logged, Scope shown, boolean isRetired) {
    private static final String FILE = "scope";

    /** Assumes the least, so that all is fetched again. */
    public static final SavedScope UNREADABLE = new SavedScope(Scope.of(RangeSet.NONE), Scope.of(RangeSet.NONE), false);

    /** Null if there is none. */
    public static @Nullable SavedScope load(Path folder) {
        if (Files.notExists(folder.resolve(FILE))) {
            return null;
        }
        return ChecksummedFile.parse(
                        new FileDisk(folder).readIfAble(FILE),
                        in -> new SavedScope(Scope.readFrom(in), Scope.readFrom(in), in.bool()))
                .orElse(UNREADABLE);
    }

    public void save(Path folder) {
        var out = new ByteWriter();
        logged.writeTo(out);
        shown.writeTo(out);
        new FileDisk(folder).replace(FILE, ChecksummedFile.toBytes(out.bool(isRetired)));
    }
}
