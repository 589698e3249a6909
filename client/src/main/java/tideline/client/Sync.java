package tideline.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tideline.client.TidelineException.NoAnswer;

/**
 * What has changed in some ranges since a checkpoint. Apply its events to your copy in a transaction, and commit that at each
 * {@link Checkpoint}, with the checkpoint's text. After a failure, roll back, and sync again from the last checkpoint, at any
 * replica. One thread reads, and any may close.
 */
public final class Sync implements AutoCloseable {
    public sealed interface Event {}

    /** This record replaces whatever the copy has under its id. */
    public record Changed(Stored<Json> record) implements Event {}

    /** The copy may not have this record. */
    public record Removed(String collection, String id) implements Event {}

    /** Empty the copy. All of the records follow. */
    public record Reset() implements Event {}

    /**
     * The copy now equals what the replica showed at one instant.
     *
     * @param state the replica's at that instant, such as {@code current}
     * @param atMillis that instant, by the replica's wall clock
     */
    public record Checkpoint(String text, String state, long atMillis) implements Event {}

    private record Question(
            List<String> scope,
            @Nullable String checkpoint,
            boolean live,
            boolean abbreviate,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean tags) {}

    private record Line(
            Reads.@Nullable Shown record,
            @Nullable Removed removed,
            boolean reset,
            @Nullable String checkpoint,
            int keep,
            String state,
            @JsonProperty("at_millis") long atMillis) {}

    private final Http http;
    private final Download lines;
    private final boolean isLive;
    private String checkpoint = "";

    Sync(Reads reads, List<String> scope, @Nullable String from, boolean isLive, boolean listsTags) {
        this.http = reads.http();
        this.isLive = isLive;
        this.lines = http.stream(
                reads.overMany("sync"),
                Json.of(new Question(scope, from, isLive, true, listsTags)),
                reads.condition().withoutPartial());
    }

    /**
     * Waits for the next event. Empty after the checkpoint of a sync that is not live.
     *
     * @throws NoAnswer if the answer ends in any other way
     */
    public Optional<Event> next() {
        while (true) {
            Optional<String> text = lines.nextLine();
            if (text.isEmpty()) {
                if (isLive || checkpoint.isEmpty()) {
                    throw http.noAnswer("the replica has ended the sync");
                }
                return Optional.empty();
            }
            Event event = eventOf(http.parse(text.get(), Line.class));
            if (event != null) {
                return Optional.of(event);
            }
        }
    }

    @Override
    public void close() {
        lines.close();
    }

    /** Null for a kind of line that a later release has added. */
    private @Nullable Event eventOf(Line line) {
        if (line.record() != null) {
            return new Changed(line.record().located());
        }
        if (line.checkpoint() != null) {
            checkpoint = checkpoint.substring(0, line.keep()) + line.checkpoint();
            return new Checkpoint(checkpoint, line.state(), line.atMillis());
        }
        return line.reset() ? new Reset() : line.removed();
    }
}
