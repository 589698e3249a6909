package tideline.sync.migration;

import java.util.Map;
import tideline.sync.custody.OutboxRebuild;
import tideline.sync.host.Storage;
import tideline.sync.model.ReplicaSettings;

/**
 * Has the outbox rebuilt from the logs, those in {@code salvage/} included. It gets a parcel of each of the replica's own
 * writes that no peer has confirmed, a few at a time and as room allows, and a shown map of all that those logs name.
 */
final class UnsentWrites implements Migration {
    @Override
    public Map<String, byte[]> convert(Storage storage, ReplicaSettings settings) {
        return Map.of(
                OutboxRebuild.KEY, OutboxRebuild.of(storage, settings.name()).toBytes());
    }

    @Override
    public boolean replaces(String file) {
        return file.equals("owed-backlogs");
    }
}
