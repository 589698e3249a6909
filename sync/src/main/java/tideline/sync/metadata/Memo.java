package tideline.sync.metadata;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.sync.wire.Listing;

/** Reads the metadata of any release, with what a disk that could not take it was told in other ways. */
public final class Memo {
    private Memo() {}

    /** Null if it is missing or damaged. */
    public static @Nullable ReplicaMetadata load(Disk disk) {
        byte[] memo = disk.readIfAble(ReplicaMetadata.FILE);
        if (memo == null || ChecksummedFile.parse(memo, in -> in).isEmpty()) {
            return null;
        }
        ReplicaMetadata saved = parse(MemoRoom.latest(disk, memo), () -> RosterFile.load(disk));
        return saved == null ? null : saved.with(new SpareFiles(disk).read());
    }

    /** Null if the bytes are damaged. */
    public static @Nullable ReplicaMetadata parse(byte @Nullable [] bytes) {
        return parse(bytes, Optional::empty);
    }

    /** Also null if they need a {@link RosterFile} that cannot be read. */
    private static @Nullable ReplicaMetadata parse(
            byte @Nullable [] bytes, Supplier<Optional<List<Listing>>> rosterFile) {
        return ChecksummedFile.parse(bytes, in -> read(in, rosterFile)).orElse(null);
    }

    private static ReplicaMetadata read(ByteReader in, Supplier<Optional<List<Listing>>> rosterFile) {
        long version = in.varLong();
        if (version == MetadataOfVersion4.VERSION) {
            return MetadataOfVersion4.read(in);
        }
        MalformedException.unless(version == ReplicaMetadata.VERSION, "unknown version");
        return ReplicaMetadata.readFrom(
                new FieldReader(in),
                () -> rosterFile.get().orElseThrow(() -> new MalformedException("the roster is lost")));
    }
}
