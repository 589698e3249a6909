package tideline.server.api.admin;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.files.content.FileId;
import tideline.server.api.call.BlockingFiles;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.backup.BackupHeader;
import tideline.server.backup.BackupSource;
import tideline.server.backup.BackupWriter;
import tideline.server.backup.FileSaver;
import tideline.server.backup.ImportNotes;
import tideline.server.http.Problem;
import tideline.server.http.Response;
import tideline.sync.host.FeatureLevel;
import tideline.sync.host.Storage;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.trust.BackupProofs;

/** Streams a backup of one instant, while reads and writes go on. */
public final class BackupCall {
    private final BlockingReplica replica;
    private final BlockingFiles files;
    private final Supplier<List<byte[]>> revocations;
    private final ImportNotes importNotes;

    /** A backup reads far ahead of its client, on threads of its own, so there is memory for only one at a time. */
    private final Semaphore running = new Semaphore(1, true);

    public BackupCall(
            BlockingReplica replica, BlockingFiles files, Supplier<List<byte[]>> revocations, ImportNotes importNotes) {
        this.importNotes = importNotes;
        this.files = files;
        this.revocations = revocations;
        this.replica = replica;
    }

    public Response take(Call call) throws IOException {
        call.request().acquire(running);
        boolean allowsHoles = call.flag("allow_damaged_files") || call.allowsPartial();
        if (!allowsHoles) {
            requireWholeFiles(call);
        }
        var saver = new FileSaver(files, call.timeout(), allowsHoles, call.request()::clientHasGone);
        String name = replica.status().name();
        Storage storage = replica.storage();
        byte[] metadata = requireNonNullElse(storage.disk().readAll(ReplicaMetadata.FILE), new byte[0]);
        return Response.of(200, "application/octet-stream", out -> {
            // A note is deleted once its removals are saved, which may be just after the snapshot.
            List<ImportNotes.Note> earlierNotes = importNotes.read(List.of(), allowsHoles);
            try (var source = BackupSource.open(storage.store(), storage.outbox())) {
                replica.noteBackedUp(source.writes());
                ClockMap map = source.snapshot().map();
                var idempotencyRecords =
                        replica.idempotencyRecords().readThoseOf(new CausalContext(storage.lineage(), source.writes()));
                BackupProofs proofs = replica.backupProofs();
                // After the snapshot, since a file is stored before its reference.
                boolean hasFiles = !files.isEmpty();
                BackupWriter.write(
                        new BackupHeader(
                                name,
                                System.currentTimeMillis(),
                                metadata,
                                map,
                                true,
                                revocations.get(),
                                idempotencyRecords,
                                proofs.signedMaps(map),
                                FeatureLevel.reached(storage.outbox().root()),
                                storage.store().scope(),
                                hasFiles,
                                importNotes.read(earlierNotes, allowsHoles)),
                        source,
                        hasFiles ? saver : null,
                        proofs::toBackUp,
                        out);
            }
        });
    }

    /** Damage that is found later can only break the answer off, so the next try is the one that says why. */
    private void requireWholeFiles(Call call) throws IOException {
        String advice = " To save all the rest, use allow_damaged_files=true, or --allow-damaged-files.";
        if (files.groups() == null) {
            throw Problem.unavailable(
                    "No backup was made, because the disk refuses to list the folder of files." + advice);
        }
        long deadlineNanos = System.nanoTime() + call.timeout().toNanos();
        if (files.repairAll(deadlineNanos, call.request()::clientHasGone) instanceof FileId damaged) {
            throw Problem.unavailable("No backup was made, because this replica's copy of the file " + damaged
                    + " is damaged, and no peer has repaired it." + advice);
        }
    }
}
