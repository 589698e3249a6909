package tideline.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.entry.StoredRecord;
import tideline.store.api.View;

/**
 * Answers a query from some {@link CandidateSource}. The selector and the sort are applied here, whichever way the records
 * were found, which is why the answer is the same with and without an index. It keeps keys, never records.
 */
public final class QueryExecutor {
    /** @param bookmark null at the end */
    public record Page(List<String> ids, @Nullable Bookmark bookmark) {}

    private final Query query;
    private final View view;
    private final CandidateSource candidates;
    private final ViewSource views;
    private final Set<String> fieldsRead;

    public QueryExecutor(Query query, View view, CandidateSource candidates, ViewSource views) {
        this.views = views;
        this.query = query;
        this.view = view;
        this.candidates = candidates;
        this.fieldsRead = query.fieldsRead();
    }

    public long count() {
        long[] count = {0};
        candidates.visitAll(new Matches(_ -> count[0]++, false));
        return count[0];
    }

    public Page page() {
        SortKey after = query.after() instanceof Bookmark bookmark ? bookmark.resolve(this::readKey) : null;
        var top = new TopKeys(query.sort(), after, query.limit(), this::readAgain);
        candidates.visitBest(top, new Matches(top::offer, true));
        return new Page(top.ids(), top.bookmark());
    }

    /** Another key is being compared with it, whole, and that may be megabytes. */
    private SortKey readAgain(SortKey known) {
        return views.withoutPausing(() -> Objects.requireNonNull(readKey(known.idText())));
    }

    private @Nullable SortKey readKey(String id) {
        return view.get(new Key(query.collection(), id)) instanceof Merged record
                ? query.sort().keyOf(new RecordDocument(record, fieldsRead, views::requireWanted), id.getBytes(UTF_8))
                : null;
    }

    private final class Matches implements CandidateSource.Visitor {
        private final Consumer<SortKey> found;
        private final boolean needsKeys;

        Matches(Consumer<SortKey> found, boolean needsKeys) {
            this.needsKeys = needsKeys;
            this.found = found;
        }

        @Override
        public void check(Key key, StoredRecord stored) {
            if (keyIfMatch(key, stored, views::requireWanted) instanceof SortKey match) {
                found.accept(match);
            }
        }

        @Override
        public @Nullable SortKey keyIfMatch(Key key, StoredRecord stored) {
            return keyIfMatch(key, stored, () -> {});
        }

        private @Nullable SortKey keyIfMatch(Key key, StoredRecord stored, Runnable requireWanted) {
            Document document = RecordDocument.of(key, stored, fieldsRead, requireWanted);
            if (document == null || !query.selector().matches(document)) {
                return null;
            }
            return needsKeys ? query.sort().keyOf(document, key.id().getBytes(UTF_8)) : SortKey.UNKNOWN;
        }

        @Override
        public void accept(SortKey key) {
            found.accept(key);
        }
    }
}
