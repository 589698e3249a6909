package tideline.server.offline;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.base.disk.FileDisk;
import tideline.base.disk.ReadRefusedException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.files.content.CopyKind;
import tideline.files.content.CopyName;
import tideline.files.content.FileChunks;
import tideline.files.content.FileFolder;
import tideline.log.LineageCopy;
import tideline.log.LogDamagedException;
import tideline.log.LogInspection;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.OutboxUnreadableException;
import tideline.record.range.Scope;
import tideline.server.DataFolder;
import tideline.server.disk.Quarantine;
import tideline.store.StoreInspection;
import tideline.store.api.StoreDamagedException;
import tideline.sync.metadata.MetadataFile;
import tideline.sync.metadata.ReplicaMetadata;

/**
 * What reading every byte of a stopped replica's folder showed. It changes nothing, and a torn tail is no problem.
 *
 * @param storedRecords as last flushed; the log may hold more
 */
public record Verification(long loggedWrites, long storedRecords, long files, Scope scope, List<String> problems) {
    /** Progress is told the log's bytes, and then the store's records. */
    public static Verification of(DataFolder folder, LongConsumer logProgress, LongConsumer storeProgress)
            throws IOException {
        List<String> problems = new ArrayList<>();
        var lineage = new Lineage();
        LogInspection log = null;
        if (isThere(folder.log(), problems)) {
            Disk disk = new FileDisk(folder.log());
            log = inspectLog(disk, lineage, logProgress, problems);
            if (MetadataFile.load(disk) == null) {
                problems.add("log/" + ReplicaMetadata.FILE
                        + (disk.list().contains(ReplicaMetadata.FILE) ? " is damaged" : " is missing"));
            }
        }
        StoreInspection store = null;
        if (isThere(folder.store(), problems)) {
            store = inspectStore(folder, lineage, storeProgress, problems);
            if (!LineageCopy.load(new FileDisk(folder.store()), lineage)) {
                problems.add("store/lineage is damaged");
            }
        }
        if (log != null && store != null) {
            compare(log.extent().oldest(), store.map(), lineage, problems);
        }
        inspectOutbox(folder, lineage, problems);
        long files = Files.isDirectory(folder.files()) ? inspectFiles(folder.openFiles(), problems) : 0;
        if (folder.isIdentityInDoubt()) {
            problems.add("replica.properties differs from its copy");
        }
        var held = new CausalContext(
                lineage, log == null ? ClockMap.EMPTY : log.extent().newest());
        if (!folder.quarantine().logs().stream().allMatch(salvaged -> salvaged.isHeld(held))) {
            problems.add("a damaged log that was set aside may have writes that are not back; see 'tideline salvage'");
        }
        return new Verification(
                log == null ? 0 : log.extent().end() - log.extent().start(),
                store == null ? 0 : store.records(),
                files,
                store == null ? Scope.ALL : store.scope(),
                problems);
    }

    private static boolean isThere(Path part, List<String> problems) {
        boolean isMissing = Files.notExists(part);
        if (isMissing) {
            problems.add(part.getFileName() + "/ is missing");
        }
        return !isMissing;
    }

    /** Returns how many it has read. */
    private static long inspectFiles(FileFolder files, List<String> problems) {
        long count = 0;
        for (int group : readOrNote("files/", files::groups, problems).orElse(List.of())) {
            for (CopyName copy : readOrNote("a folder in files/", () -> files.copiesIn(group), problems)
                    .orElse(List.of())) {
                if (copy.kind() != CopyKind.PARTIAL) {
                    count++;
                    String path = "files/" + copy.path();
                    if (!readOrNote(path, () -> FileChunks.areAllSound(files.top(), copy), problems)
                            .orElse(true)) {
                        problems.add(path + " is damaged, and will be repaired if a peer has the file");
                    }
                }
            }
        }
        return count;
    }

    private static <T> Optional<T> readOrNote(String what, Supplier<T> reading, List<String> problems) {
        try {
            return Optional.of(reading.get());
        } catch (UncheckedIOException refusal) {
            problems.add(what + " cannot be read: " + refusal.getMessage());
            return Optional.empty();
        }
    }

    private static void inspectOutbox(DataFolder folder, Lineage lineage, List<String> problems) {
        boolean isDue = folder.mustHaveOutbox() || !Files.notExists(folder.outbox());
        if (!isDue || !isThere(folder.outbox(), problems)) {
            return;
        }
        try (Outbox outbox = Outbox.open(new FileDisk(folder.outbox()), lineage, Integer.MAX_VALUE)) {
            outbox.losses().forEach(file -> problems.add("outbox/" + file + " is damaged in both copies"));
            outbox.damaged()
                    .forEach(file ->
                            problems.add("outbox/" + file + " is damaged, and will be mended from its other copy"));
        } catch (OutboxUnreadableException refusal) {
            problems.add(String.valueOf(refusal.getMessage()));
        }
    }

    private static @Nullable LogInspection inspectLog(
            Disk disk, Lineage lineage, LongConsumer progress, List<String> problems) {
        try {
            LogInspection log = LogInspection.of(disk, lineage, progress);
            log.problems().forEach(problem -> problems.add("log: " + problem));
            return log;
        } catch (LogDamagedException | ReadRefusedException damage) {
            problems.add("log: " + damage.getMessage());
            return null;
        }
    }

    private static @Nullable StoreInspection inspectStore(
            DataFolder folder, Lineage lineage, LongConsumer progress, List<String> problems) {
        if (Quarantine.isCondemned(folder.store())) {
            problems.add("the replica has found the store damaged");
        }
        try {
            return StoreInspection.of(folder.store(), lineage, progress);
        } catch (StoreDamagedException damage) {
            problems.add(String.valueOf(damage.getMessage()));
            return null;
        }
    }

    private static void compare(ClockMap cutoff, ClockMap stored, Lineage lineage, List<String> problems) {
        if (!lineage.knows(stored)) {
            problems.add("the store holds writes whose lineage is lost");
        } else if (!new CausalContext(lineage, stored).covers(cutoff)) {
            problems.add("the store lacks writes that have left the log");
        }
    }
}
