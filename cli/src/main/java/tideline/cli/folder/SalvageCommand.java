package tideline.cli.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.base.disk.FileDisk;
import tideline.base.disk.FileTrees;
import tideline.log.SalvagedLog;
import tideline.server.DataFolder;
import tideline.server.StartupException;
import tideline.server.offline.UnplacedWrites;

@Command(
        name = "salvage",
        description = {
            "Prints the writes of a damaged log or store that the replica could not take back by itself.",
            "That happens when they follow a write that was destroyed before any peer had it. Look them over,"
                    + " start the replica, run 'tideline accept-loss', and give them to 'tideline import' on the same replica."
                    + " Then delete DIR/salvage while the replica is stopped."
        })
public final class SalvageCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "The data folder of a stopped replica.")
    private Path data = Path.of("");

    @Option(
            names = "--review",
            paramLabel = "FILE",
            description =
                    "Where to put any lines that a damaged store cannot vouch for. Default: DIR/salvage/review.ndjson.")
    private @Nullable Path review;

    @Override
    public Integer call() throws IOException, StartupException {
        List<Path> found = FileTrees.children(data);
        try (DataFolder folder = DataFolder.open(data, DataFolder.ownerOf(data));
                Closeable _ = () -> giveFilesToTheService(found)) {
            // Not System.out, which would hide a full disk.
            var out = new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), UTF_8);
            Path reviewFile = review == null ? folder.quarantine().reviewFile() : review;
            System.err.printf("%,d writes%n", UnplacedWrites.print(folder, out, reviewFile));
            syncOutput();
            folder.quarantine().logs().forEach(SalvagedLog::markPrinted);
            return 0;
        } catch (UnplacedWrites.IncompleteException incomplete) {
            syncOutput();
            System.err.println(incomplete.getMessage());
            return 1;
        }
    }

    /**
     * Under root's umask, the replica might not be able to read its own marks, or to use the missing parts that this has created.
     * The data folder itself may be root's.
     */
    private void giveFilesToTheService(List<Path> found) throws IOException {
        if (!System.getProperty("user.name").equals("root")) {
            return;
        }
        for (Path part : FileTrees.children(data)) {
            if (!found.contains(part)) {
                Files.setOwner(part, Files.getOwner(data.resolve("replica.properties")));
            }
        }
        for (Path part : List.of(data.resolve("salvage"), data.resolve("store"))) {
            if (Files.isDirectory(part)) {
                FileTrees.giveToOwnerOf(part.toRealPath());
            }
        }
    }

    /** The mark outlasts a power cut, and lets the writes be given up without a question. So their copy must too. */
    private static void syncOutput() throws IOException {
        Path output = Path.of("/proc/self/fd/1");
        if (Files.isRegularFile(output)) {
            FileDescriptor.out.sync();
            // A shell may have opened it in a folder that this user cannot read.
            if (Files.readSymbolicLink(output).getParent() instanceof Path parent && Files.isReadable(parent)) {
                new FileDisk(parent).syncFolder();
            }
        }
    }
}
