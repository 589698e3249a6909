package tideline.sync.refill;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import tideline.sync.roster.Roster;
import tideline.sync.state.StateMemory;
import tideline.sync.wire.GatherMessage.Heard;
import tideline.sync.wire.Listing;

/**
 * The members that may hold writes which an operator takes for lost, and which of them have been <em>heard</em>: all that
 * they held has reached this replica's log since the command. They are those whom a roll call would ask. A member that is
 * restoring may have lost the same writes, so those whom it would ask count too. On the loop.
 */
final class PossibleHolders {
    private final String self;
    private final StateMemory memory;
    private final Roster roster;

    /** Whether each was restoring when it was last heard. */
    private final Map<String, Boolean> heard = new HashMap<>();

    PossibleHolders(String self, StateMemory memory) {
        this.self = self;
        this.memory = memory;
        roster = memory.roster();
    }

    void add(List<Heard> members) {
        members.forEach(member -> heard.put(member.name(), member.isRestoring()));
    }

    /** Those that are neither heard nor retired. A peer that no member has recorded goes by its address. */
    SortedSet<String> unheard() {
        SortedSet<String> missing = new TreeSet<>(memory.unrecordedPeers());
        missing.removeIf(heard::containsKey);
        Set<String> seen = new HashSet<>(Set.of(self));
        Deque<Listing> callers = new ArrayDeque<>(List.of(memory.everyDiskOfThisName()));
        while (callers.poll() instanceof Listing caller) {
            for (String name : memory.rollCalls().askedBy(caller)) {
                if (!seen.add(name) || roster.isRetired(name)) {
                    continue;
                }
                if (!(heard.get(name) instanceof Boolean isRestoring)) {
                    missing.add(name);
                } else if (isRestoring) {
                    callers.add(roster.listingOf(name));
                }
            }
        }
        return missing;
    }
}
