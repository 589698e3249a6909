package tideline.lab.ycsb;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;
import tideline.client.Edit;
import tideline.client.Endpoint;
import tideline.client.Range;
import tideline.client.Stored;
import tideline.client.Tideline;
import tideline.client.TidelineException;

/**
 * Tideline as a YCSB database. YCSB makes one for each of its threads, and they take turns through the replicas in
 * {@code tideline.urls}. The other properties are {@code tideline.token} and {@code tideline.merge}.
 */
public final class TidelineBinding extends DB {
    static final String URLS = "tideline.urls";

    private static final AtomicInteger THREADS = new AtomicInteger();

    private Tideline replica;
    private Edit.Merge merge;

    @SuppressWarnings("NullAway.Init") // YCSB hands over the properties only after construction.
    public TidelineBinding() {}

    @Override
    public void init() {
        String[] urls = getProperties().getProperty(URLS, "127.0.0.1:7400").split(",", -1);
        Endpoint endpoint = Endpoint.at(urls[THREADS.getAndIncrement() % urls.length]);
        replica = Tideline.connect(endpoint.withToken(getProperties().getProperty("tideline.token")));
        merge = Edit.Merge.valueOf(
                getProperties().getProperty("tideline.merge", "keep").toUpperCase(Locale.ROOT));
    }

    @Override
    public void cleanup() {
        replica.close();
    }

    @Override
    public Status read(String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
        return attempt(() -> {
            Optional<Stored<JsonNode>> found =
                    replica.records(table, JsonNode.class).get(key);
            found.ifPresent(record -> result.putAll(select(record, fields)));
            return found.isPresent() ? Status.OK : Status.NOT_FOUND;
        });
    }

    @Override
    @SuppressWarnings({"JdkObsolete", "NonApiType"}) // The signature is YCSB's.
    public Status scan(
            String table,
            String firstKey,
            int count,
            @Nullable Set<String> fields,
            Vector<HashMap<String, ByteIterator>> result) {
        return attempt(() -> {
            Range range = Range.ALL.following(justBefore(firstKey)).atMost(count);
            replica.records(table, JsonNode.class)
                    .scan(range)
                    .forEach(record -> result.add(new HashMap<>(select(record, fields))));
            return Status.OK;
        });
    }

    @Override
    public Status insert(String table, String key, Map<String, ByteIterator> values) {
        return write(Edit.put(table, key, StringByteIterator.getStringMap(values)));
    }

    @Override
    public Status update(String table, String key, Map<String, ByteIterator> values) {
        return write(Edit.patch(table, key, StringByteIterator.getStringMap(values)));
    }

    @Override
    public Status delete(String table, String key) {
        return write(Edit.delete(table, key));
    }

    private Status write(Edit edit) {
        return attempt(() -> {
            replica.write(edit.merging(merge));
            return Status.OK;
        });
    }

    private static Status attempt(Supplier<Status> call) {
        try {
            return call.get();
        } catch (TidelineException e) {
            System.err.println(e.getMessage());
            return Status.ERROR;
        }
    }

    /** YCSB's scans include their first key and ours do not. Its keys are ASCII, so none lies between the two. */
    private static String justBefore(String key) {
        int last = key.length() - 1;
        return key.substring(0, last) + (char) (key.charAt(last) - 1) + Character.MAX_VALUE;
    }

    private static Map<String, ByteIterator> select(Stored<JsonNode> record, @Nullable Set<String> fields) {
        var selected = new HashMap<String, ByteIterator>();
        record.body().forEachEntry((field, value) -> {
            if (fields == null || fields.contains(field)) {
                selected.put(field, new StringByteIterator(value.asText()));
            }
        });
        return selected;
    }
}
