package tideline.lab.extremes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.sync.model.Role;

/** The one valid write that is refused while the disk has room. A small heap brings the limit within reach. */
class TooMuchToReplaceIT {
    private static final int LINES = 8;
    private static final int FIELDS_PER_LINE = 40_000;

    @Test
    @Timeout(180)
    void aRequestThatMustListTooMuchIsRefusedWholeAndSucceedsInParts(@TempDir Path dir) throws Exception {
        ReplicaSpec spec = ReplicaSpec.loopback("depot", Role.DEPOT, dir.resolve("depot"));
        try (var depot = new ReplicaProcess(spec.withJavaOptions("-Xmx128m"))) {
            depot.start();
            Api api = depot.api();
            api.batch(patches(0, LINES, "1"), "").json();
            String before = api.get("/v1/clocks").body();

            Api.Answer refusal = api.batch(patches(0, LINES, "null"), "");

            assertEquals(413, refusal.status(), refusal.body());
            assertTrue(refusal.body().contains("must list"), refusal.body());
            assertEquals(before, api.get("/v1/clocks").body());
            api.batch(patches(0, LINES / 2, "null"), "").json();
            api.batch(patches(LINES / 2, LINES, "null"), "").json();
            assertEquals("{}", api.get("/v1/records/c/1").json().path("body").toString());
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
