package tideline.server.api.call;

import tideline.record.range.Scope;

/**
 * A replica's scope at one moment. The three differ only after a restart with other flags.
 *
 * @param held the records that it answers for.
 * @param filling those that its store keeps, which are more while a new store is being filled
 * @param wanted those of its flags
 */
public record ScopeStatus(Scope held, Scope filling, Scope wanted) {
    public boolean isChanging() {
        return !held.equals(wanted);
    }
}
