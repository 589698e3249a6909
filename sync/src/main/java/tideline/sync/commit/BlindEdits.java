package tideline.sync.commit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tideline.clock.ClockMap;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Precondition;
import tideline.record.origin.BlindEdit;
import tideline.record.origin.FormerWrites;
import tideline.store.api.View;
import tideline.sync.host.Environment;

/** Makes the {@link BlindEdit}s of one commit, on whichever lane reads its records. Nearly always there are none. */
final class BlindEdits {
    private final Environment env;
    private final ClockMap former;
    private List<BlindEdit> blind = List.of();

    /** @param former see {@link FollowUps}; empty if they are not waited for */
    BlindEdits(Environment env, ClockMap former) {
        this.env = env;
        this.former = former;
    }

    /** Returns the same edits. */
    List<Edit> look(List<Edit> edits, View view) {
        if (!former.isEmpty() && !env.causalContext(view.applied()).covers(former)) {
            var writes = new FormerWrites(env.lineage(), env.name(), former);
            // The view does not show what a conditional edit of this commit has set, and that has no outline to say so.
            Set<Key> conditional = new HashSet<>();
            List<BlindEdit> made = new ArrayList<>();
            for (Edit edit : edits) {
                if (isConditional(edit)) {
                    conditional.add(edit.key());
                } else if (edit.merge() == Merge.KEEP) {
                    made.add(
                            conditional.contains(edit.key())
                                    ? BlindEdit.inDoubt(edit, writes)
                                    : BlindEdit.of(edit, view.find(edit.key()), writes));
                }
            }
            blind = made;
        }
        return edits;
    }

    List<BlindEdit> all() {
        return blind;
    }

    /** A client that names the state which it expects means to replace that, and nothing that it was not shown. */
    private static boolean isConditional(Edit edit) {
        return edit.precondition() instanceof Precondition.Absent
                || edit.precondition() instanceof Precondition.Unchanged;
    }
}
