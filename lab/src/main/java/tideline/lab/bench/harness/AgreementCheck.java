package tideline.lab.bench.harness;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import tideline.lab.fleet.Api;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.measure.BenchReport;
import tideline.lab.measure.Parallel;
import tideline.lab.measure.Progress;
import tideline.lab.measure.Stopwatch;
import tideline.lab.measure.WrongResult;
import tideline.lab.workload.RecordShape;
import tideline.lab.workload.Workload;
import tideline.lab.workload.Writer;
import tideline.record.Key;
import tideline.record.range.RangeSet;
import tideline.sync.model.Role;

/** The check that ends a run, once writes have stopped. */
public final class AgreementCheck {
    /** Promise 4. */
    private static final int SECONDS_TO_AGREE = 60;

    private static final int MOST_DIGESTS = 3;
    private static final int PAGES = 50;
    private static final int PAGE_RECORDS = 1_000;

    private AgreementCheck() {}

    /**
     * Every replica must hold the same writes, show the same pages of records, and hold the sample as it was written.
     * A few also compare digests of everything, unless the testbed does without. Every scoped replica compares its digest.
     */
    public static void check(Testbed testbed, BenchReport report) throws IOException, InterruptedException {
        List<Api> apis = testbed.replicas().stream().map(ReplicaProcess::api).toList();
        Progress.say("checking the data of %d replicas", apis.size());
        awaitSameWrites(apis);
        report.put(
                "records_modelled", Parallel.map(apis, testbed.oracle()::check).getFirst());
        List<Api> full = new ArrayList<>();
        for (Api api : apis) {
            if (api.heldScope().isAll()) {
                full.add(api);
            }
        }
        report.put("records_compared", comparePages(testbed.workload(), full));
        if (full.size() < apis.size()) {
            List<Api> scoped = apis.stream().filter(api -> !full.contains(api)).toList();
            Parallel.forEach(scoped, api -> compareScope(api, full.getFirst()));
            report.put("scopes_digested", scoped.size());
        }
        if (testbed.comparesDigests() && full.size() > 1) {
            List<Api> few = testbed.replicas().stream()
                    .filter(replica -> full.contains(replica.api()))
                    // The first depot, and then trains in preference to other depots.
                    .sorted(Comparator.comparing(replica -> replica.spec().role() == Role.DEPOT
                            && !replica.equals(testbed.replicas().getFirst())))
                    .limit(MOST_DIGESTS)
                    .map(ReplicaProcess::api)
                    .toList();
            List<JsonNode> digests = Parallel.map(few, api -> api.digest());
            WrongResult.unless(allEqual(digests), "the digests differ: %s", digests);
            report.put("records_digested", digests.getFirst().path("records").asLong());
        }
    }

    private static void compareScope(Api scoped, Api full) throws IOException, InterruptedException {
        RangeSet scope = scoped.heldScope();
        List<JsonNode> digests = Parallel.map(List.of(scoped, full), api -> api.digest(scope));
        WrongResult.unless(allEqual(digests), "the digests of %s differ: %s", scope, digests);
    }

    /** Each page starts at a record that the workload might write. Returns how many records they held. */
    private static long comparePages(Workload workload, List<Api> apis) throws IOException, InterruptedException {
        Writer writer = workload.writer(-1);
        int limit = workload.shape() == RecordShape.LARGE_BODIES ? 10 : PAGE_RECORDS;
        long records = 0;
        for (int i = 0; i < PAGES; i++) {
            Key from = writer.next(0).key();
            String path = "/v1/records/%s?limit=%d&after=%s".formatted(from.collection(), limit, from.id());
            List<String> pages =
                    Parallel.map(apis, api -> api.allowingPartial().get(path).body());
            WrongResult.unless(allEqual(pages), "the replicas differ in %s", path);
            records += apis.getFirst()
                    .allowingPartial()
                    .get(path)
                    .json()
                    .path("records")
                    .size();
        }
        return records;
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

    public static void awaitReadable(Api api, String tag) throws IOException, InterruptedException {
        int status = api.get("/v1/clocks?timeout=" + SECONDS_TO_AGREE + "s&wait_for=" + tag)
                .status();
        WrongResult.unless(status == 200, "%s did not become readable at %s: HTTP %d", tag, api.url(), status);
    }

    private static boolean allEqual(List<?> answers) {
        return answers.stream().distinct().count() == 1;
    }
}
