package tideline.server.api.call;

import tideline.record.Key;
import tideline.record.range.Scope;

/**
 * What a replica holds at one moment. The three scopes differ only after a restart with other flags.
 *
 * @param held the records that it answers for.
 * @param filling those that its store keeps, which are more while a new store is being filled
 * @param wanted those of its flags
 */
public record Holdings(Scope held, Scope filling, Scope wanted, boolean isRestoring) {
    public boolean isChanging() {
        return !held.equals(wanted);
    }

    public Knowledge knowledgeOf(Key key) {
        if (held.contains(key)) {
            return isRestoring ? Knowledge.RESTORING : Knowledge.HELD;
        }
        if (filling.contains(key)) {
            return Knowledge.ARRIVING;
        }
        return wanted.contains(key) ? Knowledge.AWAITED : Knowledge.OUTSIDE;
    }
}
