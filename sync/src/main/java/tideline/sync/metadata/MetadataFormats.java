package tideline.sync.metadata;

import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.MalformedException;
import tideline.base.disk.ChecksummedFile;

/** Reads the metadata of any release. */
public final class MetadataFormats {
    private MetadataFormats() {}

    /** Null if the bytes are damaged. */
    public static @Nullable ReplicaMetadata parse(byte @Nullable [] bytes) {
        return ChecksummedFile.parse(bytes, MetadataFormats::read).orElse(null);
    }

    private static ReplicaMetadata read(ByteReader in) {
        long version = in.varLong();
        if (version == MetadataOfVersion4.VERSION) {
            return MetadataOfVersion4.read(in);
        }
        MalformedException.unless(version == ReplicaMetadata.VERSION, "unknown version");
        return ReplicaMetadata.readFrom(new FieldReader(in));
    }
}
