package tideline.cli.folder;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.base.disk.FileTrees;
import tideline.cli.data.HumanText;
import tideline.cli.data.ProgressMeter;
import tideline.client.Json;
import tideline.files.content.FileId;
import tideline.record.range.Scope;
import tideline.server.DataFolder;
import tideline.server.StartupException;
import tideline.server.backup.BackupReader;
import tideline.server.offline.Verification;

@Command(
        name = "verify",
        description = "Reads all of a stopped replica's data folder, or of a backup, and changes nothing.",
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {"0:It is sound.", "1:It could not be checked.", "2:Bad arguments.", "3:It is damaged."})
public final class VerifyCommand implements Callable<Integer> {
    private static final int DAMAGED = 3;

    @Parameters(paramLabel = "PATH", description = "A data folder, or a backup file. - is a backup on standard input.")
    private Path path = Path.of("");

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    private final Map<String, Long> counts = new LinkedHashMap<>();
    private Scope scope = Scope.ALL;

    @Override
    public Integer call() throws IOException, StartupException {
        List<String> problems = Files.isDirectory(path) ? verifyFolder() : verifyBackup();
        if (json) {
            Map<String, Object> result = new LinkedHashMap<>(Map.of("sound", problems.isEmpty()));
            result.putAll(counts);
            if (!scope.isAll()) {
                result.put("scope", scope.texts());
            }
            result.put("problems", problems);
            System.out.println(Json.of(result));
        } else {
            problems.forEach(System.out::println);
            System.out.println(path + (problems.isEmpty() ? " is sound" : " is damaged"));
            counts.forEach((what, count) -> System.out.printf("  %s: %,d%n", what.replace('_', ' '), count));
            if (!scope.isAll()) {
                System.out.println("  holds only: " + HumanText.harmless(scope.toString()));
            }
        }
        return problems.isEmpty() ? 0 : DAMAGED;
    }

    private List<String> verifyFolder() throws IOException, StartupException {
        try (DataFolder folder = DataFolder.openAsItIs(path);
                var log = ProgressMeter.ofBytes("checking the log", FileTrees.sizeBytes(folder.log()));
                var store = ProgressMeter.ofRecords("checking the store", ProgressMeter.UNKNOWN)) {
            Verification found = Verification.of(folder, log::advance, store::advance);
            counts.put("logged_writes", found.loggedWrites());
            counts.put("flushed_records", found.storedRecords());
            countFiles(found.files());
            scope = found.scope();
            return found.problems();
        }
    }

    private void countFiles(long files) {
        if (files > 0) {
            counts.put("files", files);
        }
    }

    private List<String> verifyBackup() throws IOException {
        var input = new BackupInput(path);
        try (InputStream in = input.open();
                var progress = input.meter("checking")) {
            counts.put("bytes", 0L);
            var backup = new BackupReader(in, bytes -> {
                counts.merge("bytes", (long) bytes.length, Long::sum);
                progress.advance(bytes.length);
            });
            scope = backup.header().scope();
            List<FileId> damaged = backup.readToEnd();
            countFiles(backup.filesRead());
            return damaged.stream()
                    .map(file -> "the file " + file + " was already damaged when it was saved")
                    .toList();
        } catch (BackupReader.Unsound damage) {
            return List.of(String.valueOf(damage.getMessage()));
        }
    }
}
