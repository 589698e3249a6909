package tideline.sync.roster;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import tideline.sync.wire.StateMessage.Answers;

/**
 * Others' signed answers, which a train passes on unchanged because they are from or for a train that lists no depot. They are
 * not saved, since their authors send them again on each new link.
 */
public final class CarriedAnswers {
    /** Of heads and answers, some 30 MB. Beyond this the oldest goes, which every open link has been sent by then. */
    private static final long MOST_ITEMS = 1_000_000;

    private static final int MOST_KEPT = 256;

    private final NavigableMap<Long, Answers> numbered = new TreeMap<>();

    /** Hashes, so that none goes round a yard for ever. */
    private final Set<Integer> seen = new HashSet<>();

    private long revision;

    /** Grows with each one that is added. */
    public long revision() {
        return revision;
    }

    public List<Answers> addedAfter(long earlierRevision) {
        return List.copyOf(numbered.tailMap(earlierRevision, false).values());
    }

    void add(Answers signed) {
        if (seen.size() < Answers.MOST_ANSWERS && seen.add(signed.hashCode())) {
            numbered.put(++revision, signed);
            while (numbered.values().stream()
                                    .mapToLong(each -> (long) each.writes().size()
                                            + each.answers().size())
                                    .sum()
                            > MOST_ITEMS
                    || numbered.size() > MOST_KEPT) {
                numbered.pollFirstEntry();
            }
        }
    }

    void retainFor(Set<Long> openCalls) {
        numbered.values()
                .removeIf(signed -> signed.answers().stream().noneMatch(each -> openCalls.contains(each.call())));
        if (numbered.isEmpty()) {
            seen.clear();
        }
    }
}
