package tideline.cli.data;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.client.Tideline;
import tideline.files.content.FileId;
import tideline.server.backup.BackupReader;

@Command(name = "backup", description = "Saves a running replica as of one instant. Needs an admin token, if any.")
public final class BackupCommand extends DataCommand {
    @Parameters(
            paramLabel = "FILE",
            description = "Appears only once the backup is whole, checked and on disk. - is standard output.")
    private Path file = Path.of("");

    /**
     * Lets a scheduled job use one name, a gain that has no figure. Off because the file may be the only copy of older
     * data. Turn it on if the last backup is kept elsewhere or not needed. See
     * journal/off-by-default.md.
     */
    @Option(names = "--overwrite", description = "Replace FILE if it exists.")
    private boolean overwrite;

    /**
     * Keeps scheduled backups going while a file is lost for good. Off because the backup then lacks a part of that file. Turn
     * it on until the file has been uploaded again or removed. See journal/off-by-default.md.
     */
    @Option(names = "--allow-damaged-files", description = "Leave out the parts of files that no replica can supply.")
    private boolean allowsDamagedFiles;

    @Mixin
    private final PartialOption partial = new PartialOption();

    private record Result(String replica, String state, String file, long bytes) {}

    @Override
    boolean onlyReads() {
        return true;
    }

    @Override
    ExitCode run(Tideline replica) throws IOException {
        boolean isPrinted = Destination.isStandardOutput(file);
        if (isPrinted && ProgressMeter.isTerminal(Destination.STANDARD_OUTPUT)) {
            throw new IllegalArgumentException("a backup is not text. Send standard output to a file or a pipe");
        }
        String state = replica.status().path("state").asText();
        try (Destination output = Destination.open(file, overwrite)) {
            var bytes = new AtomicLong();
            String name = download(partial.applyTo(replica), output.stream(), bytes);
            output.finish();
            if (!isPrinted) {
                print(
                        new Result(name, state, file.toString(), bytes.get()),
                        "saved %s, which is %s, to %s (%s)".formatted(name, state, file, HumanText.bytes(bytes.get())));
            }
            return ExitCode.DONE;
        }
    }

    /** Returns the replica's name. */
    private String download(Tideline replica, OutputStream copy, AtomicLong copiedBytes) throws IOException {
        try (InputStream body = allowsDamagedFiles ? replica.backupAllowingDamagedFiles() : replica.backup();
                var progress = ProgressMeter.ofBytes("saving", ProgressMeter.UNKNOWN)) {
            var backup = new BackupReader(body, bytes -> {
                copy.write(bytes);
                copiedBytes.addAndGet(bytes.length);
                progress.advance(bytes.length);
            });
            for (FileId damaged : backup.readToEnd()) {
                String hole =
                        "the replica's copy of the file " + damaged + " is damaged, so the backup has only part of it";
                if (!allowsDamagedFiles && !partial.isAllowed()) {
                    // A replica of 0.5.0 sends such a backup unasked.
                    throw new IOException(hole + ". To save it all the same, add --allow-partial");
                }
                System.err.println("warning: " + hole);
            }
            return backup.header().replica();
        }
    }
}
