package tideline.query;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.store.View;

/**
 * Answers a query from some {@link Candidates}. The selector and the sort are applied here, whichever way the records
 * were found, which is why the answer is the same with and without an index. It keeps keys, never records.
 */
public final class Search {
    /** @param bookmark null at the end */
    public record Page(List<String> ids, @Nullable SortKey bookmark) {}

    private final Query query;
    private final View view;
    private final Candidates candidates;
    private final Set<String> fieldsRead;

    public Search(Query query, View view, Candidates candidates) {
        this.query = query;
        this.view = view;
        this.candidates = candidates;
        this.fieldsRead = query.fieldsRead();
    }

    public long count() {
        long[] count = {0};
        candidates.visitAll(new Matches(_ -> count[0]++));
        return count[0];
    }

    public Page page() {
        var top = new TopKeys(query.sort(), query.after(), query.limit(), this::readKey);
        candidates.visitBest(top, new Matches(top::offer));
        return new Page(top.ids(), top.bookmark());
    }

    private SortKey readKey(SortKey known) {
        Merged record = Objects.requireNonNull(view.get(new Key(query.collection(), known.idText())));
        return query.sort().keyOf(Document.of(record, fieldsRead), known.idText());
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
