package tideline.log;

/** A file is sound, but was written in a format that this release cannot read. It must be left as it is. */
public final class UnknownFormatException extends RuntimeException {
    public UnknownFormatException(String file, int version, int knownVersion) {
        super("%s has format version %d, and this release reads only version %d"
                .formatted(file, version, knownVersion));
    }
}
