package tideline.sync.state;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import tideline.sync.roster.Roster;

/**
 * Finds the members that may hold the writes which a damaged replica lacks, and that it has yet to hear from. One of them may
 * have deleted such a write's record, and that delete would not reach a copy of the write.
 */
public final class AbsentHolders {
    private AbsentHolders() {}

    /** @param isInReach whether a member is linked somewhere, and is not known to have more of those writes to deliver */
    public static List<String> of(String damaged, StateMemory memory, Predicate<String> isInReach) {
        Roster roster = memory.roster();
        Collection<String> mayHold = roster.knows(damaged)
                ? memory.rollCalls().unanswered(damaged, memory.own().entry().disk())
                : roster.depotNames();
        return mayHold.stream()
                .filter(name -> !roster.isRetired(name) && !isInReach.test(name))
                .toList();
    }
}
