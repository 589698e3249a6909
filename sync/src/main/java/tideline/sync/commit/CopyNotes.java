package tideline.sync.commit;

import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.record.Edit;

/** Keeps what copies of salvaged writes leave to be done. It is told before they are logged, so no crash parts the two. */
public interface CopyNotes {
    CopyNotes NONE = new CopyNotes() {
        @Override
        public List<Edit> leftToCopy(List<Edit> edits, CausalContext logged) {
            return edits;
        }

        @Override
        public void note(List<Edit> edits, CausalContext held, Tag lastCopy) {}

        @Override
        public boolean withdraw(long clock) {
            return false;
        }
    };

    /** What these edits must still do, given the copies that have been logged before. On the commit lane. */
    List<Edit> leftToCopy(List<Edit> edits, CausalContext logged);

    /**
     * On the commit lane. If it throws, nothing is logged. A note must count only once its last copy is held.
     *
     * @param held what the store showed as the copies were made
     */
    void note(List<Edit> edits, CausalContext held, Tag lastCopy);

    /** Nothing was logged under this clock. Returns whether a note had been begun, which may outlast this. */
    boolean withdraw(long clock);
}
