package tideline.server.api.records;

import java.io.IOException;
import java.io.OutputStream;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.files.content.FileId;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.range.RangeSet;
import tideline.server.api.auth.Caller;
import tideline.server.api.auth.Tokens.Access;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.PartialAnswers;
import tideline.server.api.call.ReadScheduler;
import tideline.server.api.call.ReadScheduler.Reading;
import tideline.server.http.Problem;
import tideline.server.http.Quota;
import tideline.store.api.RecordCursor;
import tideline.store.api.View;

/**
 * Whoever can store a reference to a file can then read the file. So a user may store only one that some record in the
 * user's own ranges already holds, at any depth of a shown or a conflicting value.
 *
 * <p>That is nearly always a record being written. Next comes the record in which the file was last uploaded or found.
 * Otherwise the ranges are searched, at the cost of a query without an index. Thread-safe.
 */
public final class ReferenceRights {
    private static final int MOST_REMEMBERED = 2_000;

    private final SequencedMap<FileId, Key> lastSeenIn = new LinkedHashMap<>();
    private final BlockingReplica replica;
    private final ReadScheduler scheduler;
    private final Quota searches = new Quota(Limit.REFERENCE_SEARCHES);

    public ReferenceRights(BlockingReplica replica, ReadScheduler scheduler) {
        this.replica = replica;
        this.scheduler = scheduler;
    }

    void noteUpload(Edit edit) {
        remember(NestedReferences.in(edit.fields().getFirst()).getFirst(), edit.key());
    }

    void require(List<Edit> edits, Call call) throws IOException {
        Caller caller = call.authorisation().caller();
        if (caller.user() == null || caller.rights().access() == Access.ADMIN) {
            return;
        }
        Set<FileId> unproven = new HashSet<>();
        for (Edit edit : edits) {
            for (Field field : edit.fields()) {
                unproven.addAll(NestedReferences.in(field));
            }
        }
        if (unproven.isEmpty()) {
            return;
        }
        boolean wasRestoring = call.scope().holdings().isRestoring();
        RangeSet readable = call.scope().heldPartOf(caller.rights().readable());
        List<Key> likely = Stream.concat(edits.stream().map(Edit::key), lastHolders(unproven).stream())
                .distinct()
                .toList();
        read(readable, call, (view, _) -> likely.forEach(key -> strike(view.get(key), unproven)));
        if (!unproven.isEmpty()) {
            // The request keeps its share of the memory for bodies while it searches, and other writes need that.
            Limit.COPYING_WRITE_BYTES.require(call.request().heldBodyBytes());
            call.request().join(searches);
            read(
                    readable,
                    call,
                    (view, _) -> search(view, edits.getFirst().key().collection(), unproven));
            call.request().release(searches.places());
        }
        if (!unproven.isEmpty()) {
            // The record that has it may be one that this replica lacks.
            call.scope().require(caller.rights().readable());
            if (wasRestoring) {
                throw PartialAnswers.refusal(
                        replica, "so it cannot tell whether this token may read that file, and nothing was saved.");
            }
            throw Problem.forbidden("Nothing was saved, because no record that this token may read refers to the file "
                    + unproven.iterator().next()
                    + ". Upload it, or read the record again if its file has been replaced.");
        }
    }

    private void read(RangeSet ranges, Call call, ReadScheduler.ViewReading reading) throws IOException {
        scheduler.run(Reading.ofView(reading).within(ranges), call.request(), OutputStream.nullOutputStream());
    }

    private void search(View view, String likeliestCollection, Set<FileId> unproven) {
        try (RecordCursor likeliest = view.scan(likeliestCollection, "", "")) {
            while (!unproven.isEmpty() && likeliest.next()) {
                strike(likeliest.record(), unproven);
            }
        }
        try (RecordCursor all = view.all(null)) {
            while (!unproven.isEmpty() && all.next()) {
                strike(all.key().collection().equals(likeliestCollection) ? null : all.record(), unproven);
            }
        }
    }

    private void strike(@Nullable Merged record, Set<FileId> unproven) {
        if (record != null) {
            record.body().forEach(field -> strike(field, record.key(), unproven));
            record.conflicts().forEach(conflict -> strike(conflict.field(), record.key(), unproven));
        }
    }

    private void strike(Field value, Key holder, Set<FileId> unproven) {
        for (FileId file : NestedReferences.in(value)) {
            if (unproven.remove(file)) {
                remember(file, holder);
            }
        }
    }

    private synchronized List<Key> lastHolders(Set<FileId> files) {
        return files.stream().map(lastSeenIn::get).filter(Objects::nonNull).toList();
    }

    private synchronized void remember(FileId file, Key holder) {
        lastSeenIn.putLast(file, holder);
        if (lastSeenIn.size() > MOST_REMEMBERED) {
            lastSeenIn.pollFirstEntry();
        }
    }
}
