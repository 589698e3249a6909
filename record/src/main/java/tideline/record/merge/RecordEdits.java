package tideline.record.merge;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Replaced;

/** The edits that one commit makes to one record, in order, and once it has been read, what each of them replaces. */
public final class RecordEdits {
    private final Key key;
    private final ReplacedBudget budget;
    private final List<Edit> edits = new ArrayList<>(1);
    private final List<Tag> tags = new ArrayList<>(1);
    private final List<List<Replaced>> replaces = new ArrayList<>(1);
    private int given;

    RecordEdits(Key key, ReplacedBudget budget) {
        this.key = key;
        this.budget = budget;
    }

    public Key key() {
        return key;
    }

    /** Of a large record, it reads only the fields that these edits name. */
    public Standing standingIn(StoredRecord held, Lineage lineage, String writer) {
        return switch (held) {
            case RecordState state -> new Standing(state, lineage, writer);
            case LargeRecord large -> new Standing(new UnreadFields(large, names()), lineage, writer, budget);
        };
    }

    /** Changes the standing to be as after these edits. */
    public void takeInto(Standing standing) {
        for (int i = 0; i < edits.size(); i++) {
            replaces.add(standing.take(edits.get(i), tags.get(i), budget));
        }
    }

    void add(Edit edit, Tag tag) {
        edits.add(edit);
        tags.add(tag);
    }

    /** For each edit in turn. */
    List<Replaced> nextReplaces() {
        return replaces.get(given++);
    }

    private Set<Slice> names() {
        Set<Slice> names = new HashSet<>(List.of(Slice.NONE));
        edits.forEach(edit -> edit.fields().forEach(field -> names.add(Slice.of(field.name()))));
        return names;
    }
}
