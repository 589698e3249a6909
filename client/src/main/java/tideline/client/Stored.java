package tideline.client;

import java.util.List;
import java.util.Map;

/**
 * A record as a replica shows it.
 *
 * @param tag the newest write visible in it
 * @param conflicts by field, the values written concurrently with the one in the body
 */
public record Stored<T>(String collection, String id, T body, Tag tag, Map<String, List<Conflict>> conflicts) {
    /** A value that lost to the one in the body, and stays until a write resolves it. */
    public record Conflict(Json value, Tag tag) {}

    /** The tags that a write must name to settle this field. */
    public List<Tag> conflictTags(String field) {
        return conflicts.getOrDefault(field, List.of()).stream()
                .map(Conflict::tag)
                .toList();
    }
}
