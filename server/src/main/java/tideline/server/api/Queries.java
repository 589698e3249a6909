package tideline.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import tideline.clock.Lineage;
import tideline.query.Projection;
import tideline.query.Query;
import tideline.query.Search;
import tideline.query.SortKey;
import tideline.query.ViewSource;
import tideline.query.index.QueryEngine;
import tideline.query.index.QueryEngine.Result;
import tideline.record.Key;
import tideline.server.http.Problem;
import tideline.server.http.Request;
import tideline.server.http.Response;
import tideline.store.View;
import tideline.sync.State;

/** The calls that search: queries, live queries, and the list of conflicts. */
final class Queries {
    /** A bookmark holds a record's sort values, which may be a megabyte. */
    private static final int MAX_QUERY_BYTES = 4 << 20;

    private static final int MAX_LARGE_QUERIES = 4;
    private static final int MAX_LIVE_QUERIES = 256;

    /** Takes an answer, which it may write any number of times, but only before it returns. */
    interface Receiver {
        void take(JsonOutput.Content members, OutputStream out) throws IOException;
    }

    private final Node node;
    private final Lineage lineage;
    private final Reads reads;
    private final QueryEngine engine;
    private final ReadScheduler scheduler;

    /** A query stays in memory until it has been answered. A small one's length has at most four digits. */
    private final Semaphore largeQueries = new Semaphore(MAX_LARGE_QUERIES, true);

    private final Semaphore liveQueries = new Semaphore(MAX_LIVE_QUERIES);

    Queries(Node node, Reads reads, QueryEngine engine, ReadScheduler scheduler) {
        this.reads = reads;
        this.node = node;
        this.lineage = node.storage().lineage();
        this.engine = engine;
        this.scheduler = scheduler;
    }

    Response query(Call call) throws IOException {
        Request request = call.request();
        if (!(request.header("Content-Length") instanceof String length && length.length() <= 4)) {
            request.acquire(largeQueries);
        }
        Query query = Query.parse(request.body(MAX_QUERY_BYTES, "A query may be 4 MiB at most."));
        request.releaseBody();
        State state = reads.awaitCondition(call);
        Receiver asObject = (members, out) -> JsonOutput.writeObject(out, members);
        return Api.stamp(Response.of(200, JsonOutput.JSON_TYPE, out -> run(query, request, asObject, out)), state);
    }

    Response live(Call call) {
        if (!(call.parameter("q") instanceof String text)) {
            throw Problem.badRequest("Give the query as the parameter 'q', in JSON.");
        }
        Query query = Query.parse(text.getBytes(UTF_8));
        Response response = Response.of(200, "text/event-stream", out -> {
            if (!liveQueries.tryAcquire()) {
                throw Problem.unavailable("This replica serves " + MAX_LIVE_QUERIES + " live queries. Try later.");
            }
            try {
                new LiveQuery(node, call.request(), out).follow(receiver -> run(query, call.request(), receiver, out));
            } finally {
                liveQueries.release();
            }
        });
        return response.header("Cache-Control", "no-store");
    }

    Response conflicts(Call call) throws IOException {
        String collection = call.collectionFilter();
        Key after = conflictsAfter(call, collection);
        int limit = call.limit();
        State state = reads.awaitCondition(call);
        engine.awaitConflicts(() -> !call.request().clientHasGone());
        ReadScheduler.Reading reading = (views, out) -> engine.conflicts(
                collection,
                after,
                limit + 1,
                views,
                (result, view) ->
                        JsonOutput.writeObject(out, json -> writeConflicts(result.found(), limit, view, json)));
        return Api.stamp(
                Response.of(200, JsonOutput.JSON_TYPE, out -> scheduler.run(reading, call.request(), out)), state);
    }

    private void run(Query query, Request request, Receiver receiver, OutputStream client) throws IOException {
        engine.awaitIndex(query, () -> !request.clientHasGone());
        scheduler.run((views, out) -> search(query, views, receiver, out), request, client);
    }

    private void search(Query query, ViewSource views, Receiver receiver, OutputStream out) throws IOException {
        if (query.count()) {
            engine.search(
                    query, Search::count, views, (count, _) -> receiver.take(json -> writeCount(count, json), out));
        } else {
            engine.search(
                    query,
                    Search::page,
                    views,
                    (page, view) -> receiver.take(json -> writePage(query, page, view, json), out));
        }
    }

    private static void writeCount(Result<Long> count, JsonGenerator json) throws IOException {
        json.writeNumberField("count", count.found());
        json.writeStringField("index", count.index());
    }

    private void writePage(Query query, Result<Search.Page> page, View view, JsonGenerator json) throws IOException {
        var writer = query.projection() instanceof Projection projection
                ? new RecordWriter(json, lineage, projection::apply)
                : new RecordWriter(json, lineage);
        json.writeArrayFieldStart("records");
        for (String id : page.found().ids()) {
            writer.write(requireNonNull(view.get(new Key(query.collection(), id)), "an index lists a missing record"));
        }
        json.writeEndArray();
        json.writeStringField("bookmark", page.found().bookmark() instanceof SortKey last ? last.toBookmark() : null);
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
        return Inputs.key(parts[0], parts[1]);
    }
}
