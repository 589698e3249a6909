package tideline.sync.migration;

import java.util.Map;
import tideline.sync.host.Storage;
import tideline.sync.model.ReplicaSettings;

/**
 * One step from an earlier release's folder to today's. It writes nothing itself: it reads the old files, and says what
 * the outbox's root should hold in their place. Any of those files may be missing or damaged, and in a new folder all are.
 */
interface Migration {
    /** The root's new values, by key. It may read those of earlier migrations there. */
    Map<String, byte[]> convert(Storage storage, ReplicaSettings settings);

    /** Whether a file beside the log is of no more use once those are saved. */
    default boolean replaces(String file) {
        return false;
    }
}
