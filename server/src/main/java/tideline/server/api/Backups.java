package tideline.server.api;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import tideline.clock.ClockMap;
import tideline.server.backup.BackupHeader;
import tideline.server.backup.BackupWriter;
import tideline.server.http.Response;
import tideline.store.SnapshotReader;
import tideline.sync.Storage;
import tideline.sync.local.Memo;

/** Streams a backup of one instant, while reads and writes go on. */
final class Backups {
    private final Node node;

    /** A backup reads far ahead of its client, on threads of its own, so there is memory for only one at a time. */
    private final Semaphore running = new Semaphore(1, true);

    Backups(Node node) {
        this.node = node;
    }

    Response take(Call call) throws IOException {
        call.request().acquire(running);
        String name = node.status().name();
        Storage storage = node.storage();
        byte[] memo = requireNonNullElse(storage.disk().readAll(Memo.FILE), new byte[0]);
        return Response.of(200, "application/octet-stream", out -> {
            try (SnapshotReader snapshot = storage.store().readSnapshot(ClockMap.EMPTY)) {
                BackupWriter.write(
                        new BackupHeader(name, System.currentTimeMillis(), memo, snapshot.map()), snapshot, out);
            }
        });
    }
}
