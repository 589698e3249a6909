package tideline.sync.migration;

import java.util.List;
import java.util.Map;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.log.UnknownFormatException;
import tideline.log.outbox.Root;
import tideline.sync.host.DiskRoom;
import tideline.sync.host.Storage;
import tideline.sync.model.ReplicaSettings;

/**
 * The one list of migrations, which only grows. Every start runs those that the root does not yet count, so an upgraded
 * folder, a restored backup and a folder that has lost its outbox all take the same path.
 *
 * <p>A migration's results and the count are staged together, and so become durable at one instant. After a crash before
 * that, the old files are still there and it runs again. On a full disk the replica works from the staged values, and
 * takes no writes until they are saved.
 */
public final class Migrations {
    private static final String COUNT = "migrations";

    /** Changes nothing but the count, which keeps out the builds that would misread the sparing writes in a store. */
    private static final Migration SPARING_WRITES = (_, _) -> Map.of();

    /** Likewise for the builds that would misread an entry that names its user. */
    private static final Migration AUTHORS = (_, _) -> Map.of();

    private static final List<Migration> ALL =
            List.of(new UnsentWrites(), SPARING_WRITES, new RestoredLevel(), AUTHORS);

    private Migrations() {}

    /**
     * Needs no room on the disk.
     *
     * @throws UnknownFormatException if a later release has migrated the folder further
     */
    public static void run(Storage storage, ReplicaSettings settings) {
        Root root = storage.outbox().root();
        int done = root.get(COUNT) instanceof byte[] bytes ? (int) new ByteReader(bytes).varLong() : 0;
        if (done > ALL.size()) {
            throw new UnknownFormatException("the outbox's root", done, ALL.size());
        }
        for (Migration migration : ALL.subList(done, ALL.size())) {
            root.stageAll(migration.convert(storage, settings));
        }
        root.stage(COUNT, new ByteWriter().varLong(ALL.size()).toBytes());
        DiskRoom.suffices(() -> {
            root.save();
            storage.disk().list().stream()
                    .filter(file -> ALL.stream().anyMatch(migration -> migration.replaces(file)))
                    .forEach(storage.disk()::delete);
        });
    }
}
