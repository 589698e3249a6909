package tideline.server.api.records;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import tideline.base.budget.Limit;
import tideline.base.bytes.Checksums;
import tideline.clock.Lineage;
import tideline.record.EntityTag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merged;
import tideline.record.entry.StoredRecord;
import tideline.record.merge.RecordState;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.PartialAnswers;
import tideline.server.api.call.ReadScheduler;
import tideline.server.api.call.ReadScheduler.Reading;
import tideline.server.api.json.InputChecks;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.json.RecordWriter;
import tideline.server.api.json.StateHeader;
import tideline.server.api.records.PutsWhileRestoring.OwnPut;
import tideline.server.http.Problem;
import tideline.server.http.Quota;
import tideline.server.http.ReadConditions;
import tideline.server.http.Request;
import tideline.server.http.Response;
import tideline.store.api.RecordCursor;
import tideline.store.api.Store;
import tideline.store.api.View;
import tideline.sync.model.ReplicaState;

/** The calls that read records. Each reads one view of the store, and holds no more than a record at a time. */
public final class RecordReads {
    private static final int SMALL_RECORD_BYTES = 32 * 1024;

    /** Merging more entries than this only to learn that the record is not small would double the cost of reading it. */
    private static final int MAYBE_SMALL_BYTES = 2 * SMALL_RECORD_BYTES;

    private static final String NDJSON = "application/x-ndjson";

    /** Ends with an empty line, since a proxy may give a proper end to half an export. The digest is of the plain one. */
    private static final String MARKED_NDJSON = NDJSON + "; end=empty-line";

    private final BlockingReplica replica;
    private final ReadScheduler scheduler;
    private final PutsWhileRestoring ownPuts;
    private final Store store;
    private final Lineage lineage;
    private final Quota waiting = new Quota(Limit.WAITING_READS);

    public RecordReads(BlockingReplica replica, ReadScheduler scheduler, PutsWhileRestoring ownPuts) {
        this.ownPuts = ownPuts;
        this.replica = replica;
        this.scheduler = scheduler;
        this.store = replica.storage().store();
        this.lineage = replica.storage().lineage();
    }

    public Response get(Call call) throws IOException {
        Key key = call.readableKey();
        ReplicaState state = awaitCondition(call);
        if (state != ReplicaState.RESTORING) {
            return get(key, state, OwnPut.NONE, call);
        }
        // The state comes last, since the puts are forgotten once restoring is over.
        OwnPut put = ownPuts.find(key);
        return get(key, replica.state(), put, call);
    }

    private Response get(Key key, ReplicaState state, OwnPut put, Call call) throws IOException {
        try (View view = store.view()) {
            if (view.find(key) instanceof RecordState entries && entries.bytes().length <= MAYBE_SMALL_BYTES) {
                Merged record = shown(key, entries, state, put, call);
                if (isSmall(record)) {
                    String entityTag = checkedEntityTag(record, state, call);
                    Response response = JsonOutput.object(200, membersOf(record, entries, call));
                    return StateHeader.stamp(response.header("ETag", entityTag), state);
                }
            }
        }
        return StateHeader.stamp(getLarge(key, state, put, call), state);
    }

    /** Finds something small in a record, or refuses as {@link #get} would. */
    public <T> T inRecord(Key key, ReplicaState state, Call call, BiFunction<StoredRecord, Merged, T> find)
            throws IOException {
        try (View view = store.view()) {
            if (view.find(key) instanceof RecordState entries && entries.bytes().length <= MAYBE_SMALL_BYTES) {
                return find.apply(entries, shown(key, entries, state, OwnPut.NONE, call));
            }
        }
        var found = new CompletableFuture<T>();
        Reading reading = Reading.ofView((view, _) -> {
            StoredRecord stored = view.find(key);
            found.complete(find.apply(stored, shown(key, stored, state, OwnPut.NONE, call)));
        });
        scheduler.runById(reading, call.request(), OutputStream.nullOutputStream());
        return found.join();
    }

    public Response scan(Call call) throws IOException {
        String collection = call.collectionInPath();
        int limit = call.limit();
        RangeSet ranges = call.readable(RangeSet.of(RecordRange.ofPrefix(collection, call.text("prefix"))));
        return object(call, ranges, (view, json) -> {
            RecordCursor records = view.scan(collection, call.text("prefix"), call.text("after"));
            String last = null;
            json.writeArrayFieldStart("records");
            for (int count = 0; count < limit && records.nextRecord() instanceof Merged record; count++) {
                new RecordWriter(json, lineage).write(record);
                last = record.key().id();
            }
            json.writeEndArray();
            json.writeStringField("next", records.nextRecord() != null ? last : null);
        });
    }

    public Response export(Call call) throws IOException {
        RangeSet ranges = call.readable(call.askedRanges());
        ReplicaState state = awaitRestored(call);
        boolean marksEnd = MARKED_NDJSON.equals(call.request().header("Accept"));
        HttpHeaders headers = new DefaultHttpHeaders().set("Content-Type", marksEnd ? MARKED_NDJSON : NDJSON);
        Reading reading = (views, out) -> {
            try (View view = views.paced(views.open())) {
                // Any other answer shows by its own form where it ends.
                if (!marksEnd && call.request().needsLength()) {
                    var length = new ByteCounter();
                    ExportLines.write(view, views, lineage, length);
                    headers.set("Content-Length", length.count);
                }
                ExportLines.write(view, views, lineage, out);
            }
            if (marksEnd) {
                out.write('\n');
            }
        };
        return StateHeader.stamp(
                new Response(200, headers, out -> scheduler.stream(reading.within(ranges), call.request(), out)),
                state);
    }

    private static final class ByteCounter extends OutputStream {
        private long count;

        @Override
        public void write(int value) {
            count++;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            count += length;
        }
    }

    /** The SHA-256 of the export, so that anybody can check it. */
    public Response digest(Call call) throws IOException {
        RangeSet ranges = call.readable(call.askedRanges());
        ReplicaState state = awaitCondition(call);
        Reading reading = (views, out) -> {
            MessageDigest digest = Checksums.sha256();
            try (View view = views.paced(views.open())) {
                var hashed = new DigestOutputStream(OutputStream.nullOutputStream(), digest);
                long count = ExportLines.write(view, views, lineage, hashed);
                JsonOutput.writeObject(out, json -> {
                    json.writeStringField("digest", HexFormat.of().formatHex(digest.digest()));
                    json.writeNumberField("records", count);
                });
            }
        };
        return StateHeader.stamp(
                Response.of(
                        200,
                        JsonOutput.JSON_TYPE,
                        out -> scheduler.stream(reading.within(ranges), call.request(), out)),
                state);
    }

    public Response collections(Call call) throws IOException {
        return object(call, call.readable(RangeSet.ALL), (view, json) -> {
            json.writeArrayFieldStart("collections");
            for (RecordCursor rest = view.all(null); rest.nextRecord() instanceof Merged first; ) {
                String collection = first.key().collection();
                rest.close();
                json.writeString(collection);
                rest = view.all(new Key(collection, Key.LAST_ID));
            }
            json.writeEndArray();
        });
    }

    /**
     * Waits for what the call asks, and returns the state. It is taken before the view: taken after, it could say
     * {@code current} of data that was read while still catching up.
     */
    public ReplicaState awaitCondition(Call call) throws IOException {
        String condition = call.waitFor();
        Duration timeout = call.timeout().minus(call.request().waitedEarlier());
        if (condition == null) {
            return replica.state();
        }
        long startNanos = System.nanoTime();
        call.request().join(waiting);
        boolean awaitsCurrent = condition.equals("current");
        BooleanSupplier givesUp =
                () -> call.request().clientHasGone() || call.authorisation().isWithdrawn();
        boolean holds = awaitsCurrent
                ? replica.awaitCurrent(timeout, givesUp)
                : replica.awaitReadable(InputChecks.tag(condition), timeout, givesUp);
        call.request().release(waiting.places());
        call.authorisation().require();
        if (!holds && replica.isStopping() && call.scope().isChanging()) {
            // What it waits for will come to the next store.
            call.request().passToNextHandler(Duration.ofNanos(System.nanoTime() - startNanos));
        }
        call.scope().endWait();
        if (!holds) {
            throw Problem.unavailable(
                    awaitsCurrent
                            ? "This replica is not current yet. Wait longer, or read without wait_for."
                            : "That write has not reached this replica yet. Wait longer, or ask its writer.");
        }
        return awaitsCurrent ? ReplicaState.CURRENT : replica.state();
    }

    /** As {@link #awaitCondition}, for a call whose answer would be wrong if any record were missing. */
    public ReplicaState awaitRestored(Call call) throws IOException {
        ReplicaState state = awaitCondition(call);
        if (PartialAnswers.areWithheld(state, call)) {
            throw PartialAnswers.refusal(replica);
        }
        return state;
    }

    /** See {@link PartialAnswers#absence}. */
    public Problem absence(ReplicaState state, String detail) {
        return PartialAnswers.absence(replica, state, detail);
    }

    private interface Members {
        void write(View view, JsonGenerator json) throws IOException;
    }

    /** An answer that is one object, made from one view once the call's condition holds. */
    private Response object(Call call, RangeSet ranges, Members members) throws IOException {
        ReplicaState state = awaitRestored(call);
        Reading reading = asObject(members).within(ranges);
        return StateHeader.stamp(
                Response.of(200, JsonOutput.JSON_TYPE, out -> scheduler.run(reading, call.request(), out)), state);
    }

    private static Reading asObject(Members members) {
        return Reading.ofView((view, out) -> JsonOutput.writeObject(out, json -> members.write(view, json)));
    }

    /** The record is read again, since holding it while waiting for the scheduler would defeat the purpose. */
    private Response getLarge(Key key, ReplicaState state, OwnPut put, Call call) throws IOException {
        Request request = call.request();
        HttpHeaders headers = new DefaultHttpHeaders().set("Content-Type", JsonOutput.JSON_TYPE);
        boolean headOnly = request.method().equals("HEAD");
        Reading reading = Reading.ofView((view, out) -> {
            StoredRecord stored = view.find(key);
            Merged record = shown(key, stored, state, put, call);
            headers.set("ETag", checkedEntityTag(record, state, call));
            if (!headOnly) {
                JsonOutput.writeObject(out, membersOf(record, stored, call));
            }
        });
        if (headOnly) {
            scheduler.runById(reading, request, OutputStream.nullOutputStream());
        }
        return new Response(200, headers, out -> scheduler.runById(reading, request, out));
    }

    private JsonOutput.Content membersOf(Merged record, StoredRecord stored, Call call) {
        boolean listsTags = call.flag("tags");
        return json -> {
            var writer = new RecordWriter(json, lineage);
            writer.writeMembers(record);
            if (listsTags) {
                writer.writeTags(record, stored);
            }
        };
    }

    /** The call's conditions are held against the very version that it would be sent. */
    private static String checkedEntityTag(Merged record, ReplicaState state, Call call) {
        String entityTag = EntityTag.of(record);
        if (ReadConditions.unmet(call.request(), entityTag) instanceof Problem unmet) {
            throw unmet.withHeader(StateHeader.NAME, state.toString());
        }
        return entityTag;
    }

    private static boolean isSmall(Merged record) {
        long bytes = 0;
        for (Field field : record.body()) {
            bytes += field.heapBytes();
        }
        for (Merged.Conflict conflict : record.conflicts()) {
            bytes += conflict.field().heapBytes();
        }
        return bytes <= SMALL_RECORD_BYTES;
    }

    /** @param state from before the read, which a refusal carries too */
    private Merged shown(Key key, StoredRecord stored, ReplicaState state, OwnPut put, Call call) {
        if (!(stored.visible(key) instanceof Merged record)) {
            throw absence(state, "This replica holds no such record. Add wait_for=TAG if you expect a recent write.");
        }
        if (PartialAnswers.areWithheld(state, call) && !put.accountsFor(stored)) {
            throw PartialAnswers.refusal(replica);
        }
        return record;
    }
}
