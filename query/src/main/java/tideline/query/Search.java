package tideline.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.record.Merged;

/**
 * Answers a query from some {@link Candidates}. The selector and the sort are applied here, whichever way the records
 * were found, which is why the answer is the same with and without an index. It keeps keys, never records.
 */
public final class Search {
    private static final long MAX_KEY_BYTES = 8 << 20;

    /** @param bookmark null at the end */
    public record Page(List<String> ids, @Nullable SortKey bookmark) {}

    private final Query query;
    private final Candidates candidates;
    private final Set<String> fieldsRead;

    public Search(Query query, Candidates candidates) {
        this.query = query;
        this.candidates = candidates;
        this.fieldsRead = query.fieldsRead();
    }

    public long count() {
        long[] count = {0};
        candidates.visitAll(new Matches(_ -> count[0]++));
        return count[0];
    }

    public Page page() {
        List<String> ids = new ArrayList<>();
        SortKey last = query.after();
        boolean goesOn = true;
        while (goesOn && ids.size() < query.limit()) {
            var top = new TopKeys(query.sort(), last, query.limit() - ids.size(), MAX_KEY_BYTES);
            candidates.visitBest(top, new Matches(top::offer));
            for (SortKey key : top.inOrder()) {
                ids.add(key.idText());
                last = key;
            }
            goesOn = top.cutoff() != null;
        }
        return new Page(ids, goesOn ? last : null);
    }

    private final class Matches implements Candidates.Visitor {
        private final Consumer<SortKey> found;

        Matches(Consumer<SortKey> found) {
            this.found = found;
        }

        @Override
        public void check(Merged record) {
            Document document = Document.of(record, fieldsRead);
            if (query.selector().matches(document)) {
                found.accept(query.sort().keyOf(document, record.key().id()));
            }
        }

        @Override
        public void accept(SortKey key) {
            found.accept(key);
        }
    }
}
