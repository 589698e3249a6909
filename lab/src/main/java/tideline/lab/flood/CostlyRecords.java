package tideline.lab.flood;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import tideline.lab.fleet.Api;

/** Records and indexes that make a request costly, under the names that the OpenAPI file's samples use. */
final class CostlyRecords {
    /** Stands wherever the file gives no example: for a collection, an id or a field. */
    static final String NAME = "defects";

    private static final List<String> FIELDS = List.of(NAME, "severity", "line", "tags");

    private CostlyRecords() {}

    /** @param fieldBytes the size of the largest values, up to a megabyte */
    static void lay(Api replica, int fieldBytes) throws IOException, InterruptedException {
        for (String field : FIELDS) {
            replica.call("PUT", "/v1/indexes/" + NAME + "/" + field, "{\"fields\":[\"" + field + "\",\"status\"]}");
        }
        replica.call(
                "POST",
                "/v1/batch",
                IntStream.range(0, 10_000).mapToObj(CostlyRecords::smallRecord).collect(joining()));
        String array = "[" + "3,".repeat(fieldBytes / 2) + "4]";
        String wide = IntStream.range(0, fieldBytes / 12)
                .mapToObj(i -> "\"f" + i + "\":1")
                .collect(joining(",", "{", "}"));
        for (String id : List.of(NAME, "large-1", "large-2")) {
            for (String field : FIELDS) {
                replica.call("PATCH", "/v1/records/" + NAME + "/" + id, "{\"" + field + "\":" + array + "}");
            }
        }
        replica.call("PATCH", "/v1/records/" + NAME + "/" + NAME, wide);
    }

    private static String smallRecord(int id) {
        return "{\"op\":\"put\",\"collection\":\"%s\",\"id\":\"%d\",\"body\":{\"severity\":%d,\"line\":\"%s\"}}\n"
                .formatted(NAME, id, id % 6, "n".repeat(id % 400));
    }
}
