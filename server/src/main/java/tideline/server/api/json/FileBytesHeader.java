package tideline.server.api.json;

/** Repeats the length of a download, since a proxy that compresses it drops {@code Content-Length}. */
public final class FileBytesHeader {
    public static final String NAME = "Tideline-File-Bytes";

    private FileBytesHeader() {}
}
