package tideline.lab.prepare;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;

/**
 * The files that make a log and a store into a data folder. They are always written in folder format 2, whatever this build
 * would write. That way one benchmark can run the replicas of any build since: a later build migrates the folder as it starts.
 */
final class FolderSkeleton {
    /**
     * The metadata, in its version 4, of a replica that is not restoring, lacks nothing, and belongs to the fleet of {@link
     * PreparedFolder#MEMBERSHIP}.
     */
    private static final String METADATA =
            "56720f190400020001000000000000000101000000000000000000000000000000000000000000";

    private FolderSkeleton() {}

    /** Leaves any log and store that the folder already has. */
    static void create(Path folder, String name) throws IOException {
        Files.createDirectories(folder.resolve("store"));
        Path log = Files.createDirectories(folder.resolve("log"));
        byte[] identity = ("format=2\nname=" + name + "\nreclaims=true\n").getBytes(ISO_8859_1);
        Files.write(folder.resolve("replica.properties"), identity);
        Files.write(folder.resolve("replica.copy"), ChecksummedFile.toBytes(new ByteWriter().raw(identity)));
        Files.write(log.resolve("memo"), HexFormat.of().parseHex(METADATA));
    }
}
