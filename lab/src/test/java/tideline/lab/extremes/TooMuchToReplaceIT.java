package tideline.lab.extremes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.sync.model.Role;

/** A request that replaces more values than the heap can list. A small heap brings that within reach. */
class TooMuchToReplaceIT {
    private static final int LINES = 8;
    private static final int FIELDS_PER_LINE = 40_000;

    @Test
    @Timeout(180)
    void aRequestThatMustListTooMuchIsSavedWholeAndIndexedAndSurvivesACrash(@TempDir Path dir) throws Exception {
        ReplicaSpec spec = ReplicaSpec.loopback("depot", Role.DEPOT, dir.resolve("depot"));
        try (var depot = new ReplicaProcess(spec.withJavaOptions("-Xmx128m"))) {
            depot.start();
            Api api = depot.api();
            api.batch(patches(0, LINES, "1"), "").json();
            api.call("PUT", "/v1/indexes/c/first", "{\"fields\":[\"f0\"]}");
            String query = "{\"collection\":\"c\",\"selector\":{\"f0\":1},\"count\":true}";
            assertEquals(1, api.call("POST", "/v1/query", query).path("count").asInt());

            Api.Answer saved = api.batch(patches(0, LINES, "null"), "");

            assertEquals(200, saved.status(), saved.body());
            assertEquals(LINES, saved.json().path("tags").size());
            assertEquals("{}", api.get("/v1/records/c/1").json().path("body").toString());
            assertEquals(0, api.call("POST", "/v1/query", query).path("count").asInt());
            String digest = api.get("/v1/digest").body();
            depot.kill();
            depot.start();
            assertEquals(digest, depot.api().get("/v1/digest").body());
        }
    }

    private static byte[] patches(int fromLine, int toLine, String value) {
        return IntStream.range(fromLine, toLine)
                .mapToObj(line -> IntStream.range(0, FIELDS_PER_LINE)
                        .mapToObj(field -> "\"f" + (line * FIELDS_PER_LINE + field) + "\":" + value)
                        .collect(
                                joining(",", "{\"op\":\"patch\",\"collection\":\"c\",\"id\":\"1\",\"body\":{", "}}\n")))
                .collect(joining())
                .getBytes(UTF_8);
    }
}
