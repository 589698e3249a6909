package tideline.server.api;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import tideline.clock.ClockMap;
import tideline.server.backup.BackupHeader;
import tideline.server.backup.BackupWriter;
import tideline.server.http.Response;
import tideline.store.SnapshotReader;
import tideline.sync.Storage;
import tideline.sync.local.Memo;

/** Streams a backup of one instant, while reads and writes go on. */
final class Backups {
    private Backups() {}

    static Response take(Node node) throws IOException {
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
