package tideline.lab.bench.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import tideline.lab.fleet.Api;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.Workload;

/** A crew's question to its train: a line's open defects of severity 4 or more, newest first. Every answer is checked. */
record DefectQueries(Api train) {
    static final String FIELDS = "[\"line\",\"status\",\"logged_at\",\"severity\"]";

    /** A scan of so many takes a few seconds. */
    private static final int RECORDS_COMPARED = 1_000_000;

    void askByIndex() throws IOException, InterruptedException {
        int line = ThreadLocalRandom.current().nextInt(Workload.LINES);
        JsonNode answer = post("""
                "selector":{"line":%d,"status":"open","severity":{"$gte":4}},"sort":[{"logged_at":"desc"}],"limit":50
                """.formatted(line));
        WrongResult.unless(answer.hasNonNull("index"), "a query had to scan");
        long newer = Long.MAX_VALUE;
        for (JsonNode record : answer.required("records")) {
            JsonNode body = record.required("body");
            boolean fits = body.path("line").asInt() == line
                    && body.path("status").asText().equals("open")
                    && body.path("severity").asInt() >= 4
                    && body.path("logged_at").asLong() <= newer;
            WrongResult.unless(fits, "line %d's query gave %s", line, record);
            newer = body.path("logged_at").asLong();
        }
    }

    /**
     * Holds the index against a scan, for every line and a random stretch of ids, with conflicting values and without.
     * Writes must have stopped. Returns how many matches both found.
     */
    long compareWithScan(Workload workload) throws IOException, InterruptedException {
        List<String> ids = workload.stretchOfDefectIds(RECORDS_COMPARED);
        String stretch = "\"_id\":{\"$gte\":\"%s\",\"$lt\":\"%s\"}".formatted(ids.getFirst(), ids.getLast());
        String conditions = "\"line\":{\"$gte\":0},\"status\":\"open\",\"severity\":{\"$gte\":4}";
        long matches = 0;
        for (String rest : List.of("\"count\":true", "\"count\":true,\"conflicts\":\"any\"")) {
            JsonNode byIndex = post("\"selector\":{%s,%s},%s".formatted(stretch, conditions, rest));
            // No index serves an $or.
            JsonNode byScan = post("\"selector\":{%s,\"$or\":[{%s}]},%s".formatted(stretch, conditions, rest));
            WrongResult.unless(
                    byIndex.hasNonNull("index")
                            && !byScan.hasNonNull("index")
                            && byIndex.required("count").equals(byScan.get("count")),
                    "the index gave %s, and a scan %s",
                    byIndex,
                    byScan);
            matches = byIndex.get("count").asLong();
        }
        return matches;
    }

    private JsonNode post(String members) throws IOException, InterruptedException {
        return train.call("POST", "/v1/query", "{\"collection\":\"defects\"," + members + "}");
    }
}
