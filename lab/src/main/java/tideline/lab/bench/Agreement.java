package tideline.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.ReplicaProcess;

/** The check that ends a run, once writes have stopped. */
final class Agreement {
    /** Promise 4. */
    private static final int SECONDS_TO_AGREE = 60;

    private Agreement() {}

    /** Every replica must hold the same writes and have the same digest, and hold the sample as it was written. */
    static void check(Site site, List<ReplicaProcess> replicas, Report report)
            throws IOException, InterruptedException {
        List<Api> apis = replicas.stream().map(ReplicaProcess::api).toList();
        Progress.say("checking the data of %d replicas", apis.size());
        awaitSameWrites(apis);
        List<JsonNode> digests = Parallel.map(apis, api -> api.get("/v1/digest").json());
        WrongResult.unless(allEqual(digests), "the digests differ: %s", digests);
        int sampled = Parallel.map(apis, site.expected()::check).getFirst();
        report.put("records", digests.getFirst().path("records").asLong()).put("records_sampled", sampled);
    }

    private static void awaitSameWrites(List<Api> apis) throws IOException, InterruptedException {
        Stopwatch watch = new Stopwatch();
        List<JsonNode> maps = newestMaps(apis);
        while (!allEqual(maps)) {
            WrongResult.unless(watch.seconds() < SECONDS_TO_AGREE, "the replicas' maps still differ");
            Thread.sleep(100);
            maps = newestMaps(apis);
        }
        // A map says what is logged, so wait for the heads that clients wrote, which come last, to be readable too.
        for (JsonNode head : maps.getFirst()) {
            if (!head.asText().startsWith("fleet-")) {
                Parallel.forEach(apis, api -> awaitReadable(api, head.asText()));
            }
        }
    }

    private static List<JsonNode> newestMaps(List<Api> apis) throws IOException, InterruptedException {
        return Parallel.map(apis, api -> api.get("/v1/clocks").json().path("newest"));
    }

    static void awaitReadable(Api api, String tag) throws IOException, InterruptedException {
        int status = api.get("/v1/records/none?limit=1&timeout=" + SECONDS_TO_AGREE + "s&wait_for=" + tag)
                .status();
        WrongResult.unless(status == 200, "%s did not become readable at %s: HTTP %d", tag, api.url(), status);
    }

    private static boolean allEqual(List<JsonNode> answers) {
        return answers.stream().distinct().count() == 1;
    }
}
