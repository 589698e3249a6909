package tideline.lab.usage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.SmallFleet;

/** Runs the examples of two pages of the manual as they stand there, so that those cannot drift from what replicas do. */
class ModellingIT {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Pattern EXAMPLE = Pattern.compile("```tunnel\n(.*?)```", Pattern.DOTALL);
    private static final Pattern CALL = Pattern.compile(
            "(?<replica>\\S+) +(?<method>[A-Z]+) +(?<path>\\S+) +(?:→ )?(?<body>.+?)(?:  conflicts (?<conflicts>.+))?");

    @AutoClose
    private static SmallFleet fleet;

    private static Map<String, Api> replicas;

    private final Map<String, String> lastTags = new HashMap<>();

    @BeforeAll
    static void start() throws Exception {
        fleet = SmallFleet.start(2);
        replicas = Map.of(
                "depot", fleet.depotApi(),
                "train-1", fleet.trains().get(0).process().api(),
                "train-2", fleet.trains().get(1).process().api());
    }

    static Stream<String> examples() throws IOException {
        Path docs = Path.of(System.getProperty("tideline.home"), "docs");
        String page = Files.readString(docs.resolve("modelling.md")) + Files.readString(docs.resolve("counters.md"));
        return EXAMPLE.matcher(page).results().map(example -> example.group(1));
    }

    @ParameterizedTest(name = "example {index}")
    @MethodSource("examples")
    void anExampleEndsAsThePageSays(String example) throws Exception {
        for (String line : example.lines().toList()) {
            switch (line) {
                case "-- the trains enter tunnels" -> {
                    awaitEveryWrite();
                    fleet.trains().forEach(train -> train.link().cut());
                    fleet.trains().forEach(train -> train.link().reset());
                }
                case "-- they come out" -> {
                    fleet.trains().forEach(train -> train.link().heal());
                    awaitEveryWrite();
                }
                default -> call(line);
            }
        }
    }

    private void call(String line) throws Exception {
        Matcher call = CALL.matcher(line);
        assertTrue(call.matches(), line);
        Api replica = replicas.get(call.group("replica"));
        String path = "/v1/records/" + call.group("path");
        if (!call.group("method").equals("GET")) {
            Thread.sleep(2); // Only the wall clock can rank two writes that know nothing of each other.
            JsonNode saved = replica.send(
                            call.group("method"), path, call.group("body").getBytes(UTF_8))
                    .json();
            lastTags.put(call.group("replica"), saved.required("tag").asText());
            return;
        }
        JsonNode read = replica.get(path).json();
        JsonNode body = read.has("records") ? JSON.valueToTree(read.findValues("body")) : read.get("body");
        ObjectNode conflicts = JSON.createObjectNode();
        read.path("conflicts")
                .forEachEntry((field, rivals) -> conflicts.putArray(field).addAll(rivals.findValues("value")));
        assertEquals(JSON.readTree(call.group("body")), body, line);
        assertEquals(JSON.readTree(Objects.requireNonNullElse(call.group("conflicts"), "{}")), conflicts, line);
    }

    private void awaitEveryWrite() throws Exception {
        for (Api replica : replicas.values()) {
            for (String tag : lastTags.values()) {
                assertEquals(
                        200,
                        replica.get("/v1/collections?timeout=60s&wait_for=" + tag)
                                .status());
            }
        }
    }
}
