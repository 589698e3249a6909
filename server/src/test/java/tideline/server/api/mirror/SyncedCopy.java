package tideline.server.api.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tideline.record.Key;
import tideline.record.range.RangeSet;
import tideline.server.TestServer;
import tideline.server.TestServer.Answer;

/** A client's copy of some ranges, kept as the manual says. It shares no code with the real clients. */
public final class SyncedCopy {
    private final List<String> scope;
    private final Map<String, JsonNode> uncommitted = new TreeMap<>();
    private Map<String, JsonNode> records = Map.of();
    private String checkpoint;

    public SyncedCopy(String... scope) {
        this.scope = List.of(scope);
    }

    /** Returns a word for each line before the checkpoint, once the copy has been held against the replica's export. */
    public List<String> syncExactly(TestServer replica) throws Exception {
        List<String> lines = take(ask(replica, "60s").expect(200));
        assertEquals(shownBy(replica), records);
        return lines;
    }

    public Answer ask(TestServer replica, String timeout) throws Exception {
        return replica.call("POST", "/v1/sync?timeout=" + timeout, request().toString());
    }

    ObjectNode request() {
        uncommitted.clear();
        uncommitted.putAll(records);
        ObjectNode body = TestServer.JSON.createObjectNode().put("checkpoint", checkpoint);
        scope.forEach(body.putArray("scope")::add);
        return body;
    }

    HttpResponse<Stream<String>> openLive(TestServer replica, boolean abbreviates) throws Exception {
        String body = request().put("live", true).put("abbreviate", abbreviates).toString();
        var post = HttpRequest.newBuilder(replica.uri("/v1/sync?timeout=200ms"))
                .POST(HttpRequest.BodyPublishers.ofString(body));
        return TestServer.HTTP.send(post.build(), HttpResponse.BodyHandlers.ofLines());
    }

    List<String> take(Answer answer) throws IOException {
        Iterator<String> lines = answer.text().lines().iterator();
        List<String> taken = takeToCheckpoint(lines);
        assertFalse(lines.hasNext());
        return taken;
    }

    List<String> takeToCheckpoint(Iterator<String> lines) throws IOException {
        List<String> taken = new ArrayList<>();
        while (true) {
            JsonNode line = TestServer.JSON.readTree(lines.next());
            if (line.has("record")) {
                uncommitted.put(keyOf(line.get("record")), asExported(line.get("record")));
                taken.add("+" + line.at("/record/id").asText());
            } else if (line.has("removed")) {
                uncommitted.remove(keyOf(line.get("removed")));
                taken.add("-" + line.at("/removed/id").asText());
            } else if (line.has("reset")) {
                uncommitted.clear();
                taken.add("reset");
            } else {
                String kept = line.has("keep")
                        ? checkpoint.substring(0, line.get("keep").asInt())
                        : "";
                checkpoint = kept + line.get("checkpoint").asText();
                records = new TreeMap<>(uncommitted);
                return taken;
            }
        }
    }

    Map<String, JsonNode> records() {
        return records;
    }

    String checkpoint() {
        return checkpoint;
    }

    /** The same records and checkpoint. */
    SyncedCopy withScope(String... other) {
        var copy = new SyncedCopy(other);
        copy.records = records;
        copy.checkpoint = checkpoint;
        return copy;
    }

    Map<String, JsonNode> shownBy(TestServer replica) throws Exception {
        return partOf(replica.get("/v1/export?within=scope").expect(200).text());
    }

    Map<String, JsonNode> partOf(String export) throws IOException {
        RangeSet ranges = RangeSet.parse(scope);
        Map<String, JsonNode> shown = new TreeMap<>();
        for (String line : export.lines().toList()) {
            JsonNode record = TestServer.JSON.readTree(line);
            if (ranges.contains(
                    new Key(record.get("collection").asText(), record.get("id").asText()))) {
                shown.put(keyOf(record), record);
            }
        }
        return shown;
    }

    private static String keyOf(JsonNode record) {
        return record.get("collection").asText() + "/" + record.get("id").asText();
    }

    private static JsonNode asExported(JsonNode record) {
        record.get("conflicts").forEach(values -> values.forEach(value -> ((ObjectNode) value).retain("value", "tag")));
        return ((ObjectNode) record).retain("collection", "id", "body", "tag", "conflicts");
    }
}
