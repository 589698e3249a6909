package tideline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tideline.client.TidelineException.NoAnswer;
import tideline.client.TidelineException.Refused;

/**
 * The writes that one replica takes in, its own and its peers', in its log's order. When the connection breaks, the
 * feed dials again and goes on from the last event that it gave out, so none is skipped or repeated. To outlive your
 * own restart, store {@link #cursor()} with your work. One thread reads, and any may close.
 */
public final class ChangeFeed implements AutoCloseable {
    /** The cursor from which a feed gives every write that is still in the replica's log. */
    public static final String OLDEST = "oldest";

    private static final Duration REDIAL_PAUSE = Duration.ofMillis(250);

    public sealed interface Event {}

    /**
     * A write, as it was made. The record may show something else, if a concurrent write outranks it.
     *
     * @param nulls the fields that a patch sets to null. It removes any other that is null in its body
     * @param writtenAtMillis null from a replica of an earlier release
     * @param writtenBy the user, or null for an anonymous token
     */
    public record Change(
            Edit.Op op,
            String collection,
            String id,
            @Nullable Json body,
            Tag tag,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> nulls,
            @JsonProperty("written_at_millis") @Nullable Long writtenAtMillis,
            @JsonProperty("written_by") @Nullable String writtenBy)
            implements Event {
        public Change(Edit.Op op, String collection, String id, @Nullable Json body, Tag tag, List<String> nulls) {
            this(op, collection, id, body, tag, nulls, null, null);
        }

        public Change(Edit.Op op, String collection, String id, @Nullable Json body, Tag tag) {
            this(op, collection, id, body, tag, List.of());
        }
    }

    /** Some writes are not in the log (it was cut, or a snapshot came instead): read the records again. */
    public record Reset(String reason) implements Event {}

    private record Message(String id, String kind, String data) {}

    private final Http http;
    private final Target target;
    private volatile Download lines;
    private volatile boolean closed;
    private @Nullable String cursor;

    /** A message that could not be decoded stays here, so that a caller who goes on does not skip it. */
    private Optional<Message> unread = Optional.empty();

    private ChangeFeed(Http http, Target target, Wait wait, @Nullable String cursor) {
        this.http = http;
        this.target = target;
        this.cursor = cursor;
        this.lines = dial(wait);
    }

    static ChangeFeed open(Http http, Target target, Wait wait, @Nullable String cursor) {
        var feed = new ChangeFeed(http, target, wait, cursor);
        if (cursor == null) {
            // The opening message fixes "now". Without it, a cut before the first change would lose writes.
            feed.cursor = feed.readMessage()
                    .orElseThrow(() -> http.noAnswer("the feed ended before it began"))
                    .id();
        }
        return feed;
    }

    /** Waits for the next event. Empty once the feed is closed. */
    public Optional<Event> next() {
        while (isOpen()) {
            unread = unread.or(this::readOrRedial);
            Optional<Event> event = unread.flatMap(ChangeFeed::decode);
            unread.ifPresent(message -> cursor = message.id());
            unread = Optional.empty();
            if (event.isPresent()) {
                return event;
            }
        }
        return Optional.empty();
    }

    /** The place just after the last event. It means something to this replica only. */
    public @Nullable String cursor() {
        return cursor;
    }

    @Override
    public void close() {
        closed = true;
        lines.close();
    }

    private boolean isOpen() {
        return !closed && !Thread.currentThread().isInterrupted();
    }

    private Optional<Message> readOrRedial() {
        Optional<Message> message;
        try {
            message = readMessage();
        } catch (NoAnswer ignored) {
            message = Optional.empty();
        }
        if (message.isEmpty()) {
            redial();
        }
        return message;
    }

    private void redial() {
        lines.close();
        while (isOpen()) {
            LockSupport.parkNanos(REDIAL_PAUSE.toNanos());
            try {
                lines = dial(Wait.NONE);
                break;
            } catch (NoAnswer ignored) {
                // Still down.
            } catch (Refused refused) {
                if (!refused.isTemporary()) {
                    throw refused;
                }
            }
        }
        if (closed) {
            lines.close();
        }
    }

    private Download dial(Wait wait) {
        return OLDEST.equals(cursor)
                ? http.stream(target.with("from", OLDEST), wait, Map.of())
                : http.stream(target, wait, cursor == null ? Map.of() : Map.of("Last-Event-ID", cursor));
    }

    /** Reads one server-sent event. It is empty unless all of it has arrived. */
    private Optional<Message> readMessage() {
        String id = null;
        String kind = "";
        var data = new StringBuilder();
        for (Optional<String> next = lines.nextLine(); next.isPresent(); next = lines.nextLine()) {
            String line = next.get();
            String value = line.substring(line.indexOf(':') + 1).stripLeading();
            if (line.startsWith("id:")) {
                id = value;
            } else if (line.startsWith("event:")) {
                kind = value;
            } else if (line.startsWith("data:")) {
                data.append(value);
            } else if (line.isEmpty() && id != null) {
                return Optional.of(new Message(id, kind, data.toString()));
            }
        }
        return Optional.empty();
    }

    private static Optional<Event> decode(Message message) {
        return switch (message.kind()) {
            case "change" -> Optional.of(Json.read(message.data(), Change.class));
            case "reset" -> Optional.of(Json.read(message.data(), Reset.class));
            default -> Optional.empty();
        };
    }
}
