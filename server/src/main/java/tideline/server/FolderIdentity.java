package tideline.server;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.base.disk.FileDisk;

/**
 * What {@code replica.properties} says: a data folder's format, and whose it is. That file is plain text, which every
 * release and any operator can read. A checksummed copy stands in for it, should it rot.
 */
record FolderIdentity(String text) {
    static final String FILE = "replica.properties";
    static final String COPY = "replica.copy";

    /** Rises with any format inside the folder, or an older block would be taken for damage and set aside. */
    private static final String FORMAT = "4";

    /** Of the releases that had no outbox. */
    private static final String WITHOUT_OUTBOX = "2";

    private static final List<String> KNOWN_FORMATS = List.of(WITHOUT_OUTBOX, "3", FORMAT);

    /** A line that folders lack if they were made by a release that never reclaimed. */
    private static final String RECLAIMS = "reclaims=true";

    static FolderIdentity ofNewFolder(String name) {
        return new FolderIdentity("format=" + FORMAT + "\nname=" + name + "\n" + RECLAIMS + "\n");
    }

    /** @param name whose the caller takes it to be, if it knows */
    static FolderIdentity of(Path folder, @Nullable String name) throws StartupException {
        FolderIdentity said = Files.isDirectory(folder) ? read(new FileDisk(folder)) : null;
        FolderIdentity copy = Files.isDirectory(folder) ? readCopy(new FileDisk(folder)) : null;
        // A later release raises the number, and may know nothing of the copy.
        boolean isGarbled = said == null
                || !said.format().matches("[0-9]+")
                || (copy != null
                        && said.isKnown()
                        && !said.name().equals(name)
                        && copy.name().equals(name));
        FolderIdentity found = isGarbled && copy != null ? copy : said;
        if (found == null) {
            throw new StartupException(
                    folder + " has no " + FILE + " that can be read, so it is not a replica's data folder");
        }
        if (!found.isKnown()) {
            throw new StartupException("the data folder " + folder + " has the unknown format version " + found.format()
                    + "; this release reads versions " + WITHOUT_OUTBOX + " to " + FORMAT
                    + ", so run the release that wrote it");
        }
        return found;
    }

    /** Whether the file differs from a sound copy. */
    static boolean isInDoubt(Disk folder) {
        return readCopy(folder) instanceof FolderIdentity copy && !copy.equals(read(folder));
    }

    String name() {
        return property("name", "");
    }

    /** The same, in today's format, which earlier releases refuse. */
    FolderIdentity upgraded() {
        return new FolderIdentity(text.replaceFirst("(?m)^[ \\t]*format\\b.*$", "format=" + FORMAT));
    }

    boolean hasOutbox() {
        return !format().equals(WITHOUT_OUTBOX);
    }

    boolean reclaimsByDefault() {
        return text.lines().anyMatch(RECLAIMS::equals);
    }

    /** Writes whichever of the two files says otherwise. Returns whether the plain one did. */
    boolean save(Disk folder) {
        boolean differs = !equals(read(folder));
        if (differs) {
            folder.replace(FILE, text.getBytes(StandardCharsets.ISO_8859_1));
        }
        if (!equals(readCopy(folder))) {
            folder.replace(
                    COPY, ChecksummedFile.toBytes(new ByteWriter().raw(text.getBytes(StandardCharsets.ISO_8859_1))));
        }
        return differs;
    }

    private boolean isKnown() {
        return KNOWN_FORMATS.contains(format());
    }

    private String format() {
        return property("format", "none");
    }

    private String property(String key, String otherwise) {
        var properties = new Properties();
        try {
            properties.load(new StringReader(text.replace('\\', '/')));
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return properties.getProperty(key, otherwise);
    }

    private static @Nullable FolderIdentity read(Disk folder) {
        return folder.readIfAble(FILE) instanceof byte[] bytes ? parse(bytes) : null;
    }

    private static @Nullable FolderIdentity readCopy(Disk folder) {
        return ChecksummedFile.parse(folder.readIfAble(COPY), in -> parse(in.raw(in.remaining())))
                .orElse(null);
    }

    private static FolderIdentity parse(byte[] bytes) {
        return new FolderIdentity(new String(bytes, StandardCharsets.ISO_8859_1));
    }
}
