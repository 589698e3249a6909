package tideline.server.api.queries;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.query.Query;
import tideline.server.api.call.ReadScheduler;
import tideline.server.http.Request;

/**
 * A query that is known to be sound, while it waits for its condition or for its turn. Parsed, a query can take a
 * hundred times the size of its text, so a long one waits as text, and is parsed again by the thread that runs it.
 */
final class PendingQuery {
    private static final int SHORT_BYTES = 512;
    private static final int PARSED_BYTES_PER_BYTE = 100;

    interface Use<T> {
        T of(Query query) throws IOException;
    }

    private final byte[] text;
    private final Request request;
    private final ReadScheduler scheduler;
    private final @Nullable Query ifShort;
    private final long heapBytes;
    private final boolean mayBeSlow;

    PendingQuery(byte[] text, Request request, ReadScheduler scheduler) throws IOException {
        Limit.QUERY_BYTES.require(text.length);
        this.text = text;
        this.request = request;
        this.scheduler = scheduler;
        this.ifShort = isShort(text) ? Query.parse(text) : null;
        record Cost(long searchBytes, boolean mayBeSlow) {}
        Cost cost = inspect(query -> new Cost(query.searchBytes(), query.mayBeSlow()));
        this.heapBytes = cost.searchBytes() + (long) PARSED_BYTES_PER_BYTE * text.length;
        this.mayBeSlow = cost.mayBeSlow();
    }

    /** A short pattern can be slow to compile, and large afterwards. An escape could spell its operator's name. */
    private static boolean isShort(byte[] text) {
        return text.length <= SHORT_BYTES
                && Stream.of("$regex", "\\u").noneMatch(new String(text, ISO_8859_1)::contains);
    }

    /** For a reading, which the scheduler has admitted with its {@link #heapBytes}. */
    Query parse() {
        return ifShort == null ? Query.parse(text) : ifShort;
    }

    /** For the request's own thread. What a long query needs is done elsewhere, so that it holds up no write. */
    <T> T inspect(Use<T> use) throws IOException {
        return ifShort == null ? scheduler.aside(() -> use.of(parse()), request) : use.of(ifShort);
    }

    void run(ReadScheduler.Reading reading, OutputStream client) throws IOException {
        if (mayBeSlow) {
            scheduler.runSlow(reading, heapBytes, request, client);
        } else {
            scheduler.run(reading, heapBytes, request, client);
        }
    }

    /** The most that it takes while it runs, apart from the record in hand. */
    long heapBytes() {
        return heapBytes;
    }
}
