package tideline.server.api.queries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.clock.Lineage;
import tideline.query.Bookmark;
import tideline.query.CollectionScan;
import tideline.query.Projection;
import tideline.query.Query;
import tideline.query.QueryExecutor;
import tideline.query.ViewSource;
import tideline.query.index.ConflictSearch;
import tideline.query.index.IndexBuildingException;
import tideline.query.index.QueryEngine;
import tideline.query.index.QueryEngine.IfBuilding;
import tideline.query.index.QueryEngine.Result;
import tideline.record.Key;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.ReadScheduler;
import tideline.server.api.call.Subscribers;
import tideline.server.api.json.InputChecks;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.json.RecordWriter;
import tideline.server.api.json.StateHeader;
import tideline.server.api.records.RecordReads;
import tideline.server.http.Problem;
import tideline.server.http.Quota;
import tideline.server.http.Request;
import tideline.server.http.Response;
import tideline.store.api.View;
import tideline.sync.model.ReplicaState;

/** The calls that search: queries, live queries, and the list of conflicts. */
public final class QueryCalls {
    /** Every read may keep this much text while it waits. A query of 64 KB still has room for its bookmark. */
    private static final int LARGE_QUERY_BYTES = 72 << 10;

    /** Takes an answer, which it may write any number of times, but only before it returns. */
    interface Receiver {
        void take(JsonOutput.Content members, OutputStream out) throws IOException;
    }

    private final BlockingReplica replica;
    private final Lineage lineage;
    private final RecordReads reads;
    private final QueryEngine engine;
    private final ReadScheduler scheduler;
    private final Quota largeQueries = new Quota(Limit.LARGE_QUERIES);
    private final Subscribers subscribers;
    private final Quota liveQueries;

    public QueryCalls(
            BlockingReplica replica,
            RecordReads reads,
            QueryEngine engine,
            ReadScheduler scheduler,
            Subscribers subscribers) {
        this.subscribers = subscribers;
        this.liveQueries = new Quota(Limit.LIVE_QUERIES, subscribers.places());
        this.reads = reads;
        this.replica = replica;
        this.lineage = replica.storage().lineage();
        this.engine = engine;
        this.scheduler = scheduler;
        engine.yieldTo(scheduler::awaitQueued);
    }

    public Response query(Call call) throws IOException {
        Request request = call.request();
        byte[] text = request.body(Limit.QUERY_BYTES.max(), Limit.QUERY_BYTES.explanation());
        if (text.length > LARGE_QUERY_BYTES) {
            request.join(largeQueries);
        }
        request.releaseBody();
        var query = new PendingQuery(text, request, scheduler);
        RangeSet ranges = readable(query, call);
        ReplicaState state = reads.awaitRestored(call);
        Receiver asObject = (members, out) -> JsonOutput.writeObject(out, members);
        return StateHeader.stamp(
                Response.of(200, JsonOutput.JSON_TYPE, out -> run(query, ranges, request, asObject, out)), state);
    }

    public Response live(Call call) throws IOException {
        if (!(call.parameter("q") instanceof String text)) {
            throw Problem.badRequest("Give the query as the parameter 'q', in JSON.");
        }
        Request request = call.request();
        request.join(liveQueries);
        var query = new PendingQuery(text.getBytes(UTF_8), request, scheduler);
        RangeSet ranges = readable(query, call);
        String collection = query.inspect(Query::collection);
        return Response.ofEvents(client -> {
                    try (var out = KeptAliveStream.over(client, KeptAliveStream.INTERVAL)) {
                        new LiveQuery(replica, subscribers, collection, call, out)
                                .follow(receiver -> run(query, ranges, request, receiver, out));
                    }
                })
                .header(KeptAliveStream.HEADER, Long.toString(KeptAliveStream.INTERVAL.toMillis()));
    }

    public Response conflicts(Call call) throws IOException {
        String collection = call.collectionFilter();
        Key after = conflictsAfter(call, collection);
        int limit = call.limit();
        RangeSet ranges = call.readableIn(collection);
        ReplicaState state = reads.awaitRestored(call);
        engine.indexOfConflicts().await(() -> !call.request().clientHasGone());
        ReadScheduler.Reading reading = (views, out) -> engine.conflicts(
                new ConflictSearch(collection, after, limit + 1),
                views,
                (result, view) ->
                        JsonOutput.writeObject(out, json -> writeConflicts(result.found(), limit, view, json)));
        return StateHeader.stamp(
                Response.of(
                        200, JsonOutput.JSON_TYPE, out -> scheduler.run(reading.within(ranges), call.request(), out)),
                state);
    }

    private static RangeSet readable(PendingQuery pending, Call call) throws IOException {
        return pending.inspect(query -> call.readable(
                RangeSet.of(RecordRange.ofCollection(query.collection())),
                ranges -> CollectionScan.staysWithin(query, ranges)));
    }

    /** An index can be lost between the wait and the search, to damage or a snapshot. A query waits again, but only once. */
    private void run(PendingQuery query, RangeSet ranges, Request request, Receiver receiver, OutputStream client)
            throws IOException {
        try {
            run(query, ranges, IfBuilding.REFUSE, request, receiver, client);
        } catch (IndexBuildingException _) {
            run(query, ranges, IfBuilding.SCAN, request, receiver, client);
        }
    }

    private void run(
            PendingQuery query,
            RangeSet ranges,
            IfBuilding ifBuilding,
            Request request,
            Receiver receiver,
            OutputStream client)
            throws IOException {
        query.inspect(engine::indexesFor).await(() -> !request.clientHasGone());
        ReadScheduler.Reading reading = (views, out) -> search(query.parse(), ifBuilding, views, receiver, out);
        query.run(reading.within(ranges), client);
    }

    private void search(Query query, IfBuilding ifBuilding, ViewSource views, Receiver receiver, OutputStream out)
            throws IOException {
        if (query.count()) {
            engine.search(
                    query,
                    QueryExecutor::count,
                    ifBuilding,
                    views,
                    (count, _) -> receiver.take(json -> writeCount(count, json), out));
        } else {
            engine.search(
                    query,
                    QueryExecutor::page,
                    ifBuilding,
                    views,
                    (page, view) -> receiver.take(json -> writePage(query, page, view, json), out));
        }
    }

    private static void writeCount(Result<Long> count, JsonGenerator json) throws IOException {
        json.writeNumberField("count", count.found());
        json.writeStringField("index", count.index());
    }

    private void writePage(Query query, Result<QueryExecutor.Page> page, View view, JsonGenerator json)
            throws IOException {
        var writer = query.projection() instanceof Projection projection
                ? new RecordWriter(json, lineage, projection::apply)
                : new RecordWriter(json, lineage);
        json.writeArrayFieldStart("records");
        for (String id : page.found().ids()) {
            writer.write(requireNonNull(view.get(new Key(query.collection(), id)), "an index lists a missing record"));
        }
        json.writeEndArray();
        json.writeStringField("bookmark", page.found().bookmark() instanceof Bookmark last ? last.text() : null);
        json.writeStringField("index", page.index());
    }

    /** @param keys one more than the limit, if there are more */
    private void writeConflicts(List<Key> keys, int limit, View view, JsonGenerator json) throws IOException {
        json.writeArrayFieldStart("records");
        for (Key key : keys.subList(0, Math.min(limit, keys.size()))) {
            new RecordWriter(json, lineage).writeWithCollection(requireNonNull(view.get(key)));
        }
        json.writeEndArray();
        Key last = keys.size() > limit ? keys.get(limit - 1) : null;
        json.writeStringField("next", last == null ? null : last.collection() + "/" + last.id());
    }

    private static @Nullable Key conflictsAfter(Call call, @Nullable String collection) {
        String after = call.parameter("after");
        if (after == null) {
            return null;
        }
        String[] parts = after.split("/", 2);
        if (parts.length < 2 || (collection != null && !collection.equals(parts[0]))) {
            throw Problem.badRequest("Give 'after' as the previous page gave 'next': collection/id.");
        }
        return InputChecks.key(parts[0], parts[1]);
    }
}
