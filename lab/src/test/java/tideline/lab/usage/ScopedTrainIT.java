package tideline.lab.usage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.lab.measure.FixedRateCalls;
import tideline.lab.workload.LoadGenerator;
import tideline.lab.workload.RecordShape;
import tideline.lab.workload.Workload;
import tideline.record.range.RangeSet;
import tideline.sync.model.Role;
import tideline.testkit.link.LinkProxy;

/** A scoped train's life, and a contractor's, as real processes that an operator handles with the real commands. */
class ScopedTrainIT extends BusyFleet {
    private static final RangeSet SCOPE = RangeSet.parse(List.of("alerts", "assets/A020..A119", "defects/D020..D119"));

    private final Workload workload = new Workload(1, 2_000, RecordShape.LINES);
    private final ReplicaSpec first =
            fleet.spec("depot-1", Role.DEPOT).withFlags("--log-retention=10s", "--reclaim-after=10s");
    private final ReplicaSpec second =
            fleet.spec("depot-2", Role.DEPOT).withFlags("--log-retention=10s", "--reclaim-after=10s");
    private final ReplicaProcess home = fleet.add(dialling(first, second));
    private final ReplicaProcess other = fleet.add(dialling(second, first));
    private final ReplicaProcess train = fleet.add(dialling(fleet.spec("train-1", Role.TRAIN), first, second));
    private int loads;

    private interface Step {
        void run() throws Exception;
    }

    ScopedTrainIT() throws IOException {}

    @Test
    void aScopedTrainAgreesWithItsDepotAfterEachEventOfItsLife() throws Exception {
        train.respecify(spec -> spec.withScope(SCOPE));
        fleet.startAll();
        underLoad(() -> Thread.sleep(2_000));

        underLoad(() -> inTunnel(() -> Thread.sleep(3_000)));
        assertEquals(0, train.api().status().at("/received/snapshots").asInt(-1));

        underLoad(() -> inTunnel(this::awaitReclaiming));
        assertEquals(1, train.api().status().at("/received/snapshots").asInt());

        underLoad(() -> {
            home.kill();
            while (!train.api().status().path("source").asText().equals("depot-2")) {
                Thread.sleep(100);
            }
            home.start();
        });

        underLoad(() ->
                tideline("scope", "alerts", "defects", "--url", train.api().url()));
        assertEquals("alerts, defects", train.api().heldScope().toString());
        assertTrue(tideline("status", "--url", train.api().url()).contains("alerts defects"));

        Path backup = fleet.folder().resolve("backup");
        tideline("backup", backup, "--url", train.api().url());
        inTunnel(() -> {
            train.api().call("PUT", "/v1/records/notes/outside", "{}");
            train.kill();
            train.start();
        });
        underLoad(() -> Thread.sleep(1_000));
        assertEquals(200, other.api().get("/v1/records/notes/outside").status());

        stopAndWipe(train);
        tideline("restore", backup, "--data", train.spec().data());
        train.start();
        underLoad(() -> Thread.sleep(1_000));

        replace(train);
        underLoad(() -> Thread.sleep(1_000));
        assertEquals(SCOPE, train.api().heldScope());
        train.stop();
        tideline("verify", train.spec().data());
    }

    @Test
    void aContractorIsConfinedToItsGrantAndLosesNoWriteWhenThatIsNarrowed() throws Exception {
        Path certs = fleet.folder().resolve("certs");
        tideline("certs", "init", "--dir", certs);
        tideline("certs", "issue", "--dir", certs, "depot-1", "depot-2");
        tideline("certs", "issue", "--dir", certs, "--grant", "defects/D020..D039", "--grant", "alerts", "train-1");
        fleet.replicas()
                .forEach(replica -> replica.respecify(spec ->
                        spec.withFlags("--tls", certs.resolve(spec.name()).toString())));
        fleet.startAll();
        home.api().call("PUT", "/v1/records/defects/D040", "{}");
        String tag = home.api()
                .call("PUT", "/v1/records/defects/D020", "{}")
                .path("tag")
                .asText();

        assertEquals(
                200,
                train.api()
                        .get("/v1/records/defects/D020?timeout=60s&allow_partial=true&wait_for=" + tag)
                        .status());
        assertEquals(421, train.api().get("/v1/records/defects/D040").status());
        assertEquals(
                403,
                train.api()
                        .send("DELETE", "/v1/records/defects/D040", new byte[0])
                        .status());
        var refusal = assertThrows(
                IOException.class, () -> train.api().call("PUT", "/v1/scope", "{\"scope\":[\"defects\"]}"));
        assertTrue(refusal.getMessage().startsWith("HTTP 403"));

        untilSynced(train);
        inTunnel(() -> {
            train.api().call("PUT", "/v1/records/defects/D021", "{\"note\":\"now forbidden\"}");
            train.api().call("PUT", "/v1/records/alerts/1", "{\"note\":\"still allowed\"}");
            train.kill();
            tideline("certs", "revoke", "--dir", certs, "train-1");
            tideline("certs", "issue", "--dir", certs, "--grant", "alerts", "train-1");
            train.start();
        });
        while (other.api().get("/v1/records/alerts/1").status() != 200) {
            Thread.sleep(200);
        }
        assertEquals(404, other.api().get("/v1/records/defects/D021").status());
        train.stop();
        String salvaged = tideline("salvage", train.spec().data());
        assertTrue(salvaged.contains("now forbidden"), salvaged);
    }

    @ParameterizedTest
    @CsvSource({
        "DEPOT, --scope=alerts, is for trains",
        "TRAIN, --scope=alerts --neighbour=127.0.0.1:1, cannot go with --neighbour",
        "TRAIN, --scope=defects/, A prefix in a range",
        "TRAIN, --scope=, A range starts with"
    })
    void aScopeThatCannotWorkIsRefusedBeforeTheFolderIsMade(Role role, String flags, String reason) {
        ReplicaProcess refused = fleet.add(fleet.spec("refused", role).withFlags(flags.split(" ", -1)));

        String said = assertThrows(IOException.class, refused::start).getMessage();

        assertTrue(said.contains(reason), said);
        assertFalse(Files.exists(refused.spec().data().resolve("log")));
    }

    /** The train and a depot write to all lines meanwhile. Afterwards they must agree within the scope. */
    private void underLoad(Step step) throws Exception {
        try (FixedRateCalls _ = writeOn(train);
                FixedRateCalls _ = writeOn(other)) {
            step.run();
        }
        untilSynced(train);
        awaitWritesOf(train, home);
        awaitWritesOf(home, other);
        awaitWritesOf(other, train);
        RangeSet held = train.api().heldScope();
        assertEquals(other.api().digest(held), train.api().digest(held));
        assertTrue(train.api().digest(held).path("records").asInt() > 10);
    }

    private FixedRateCalls writeOn(ReplicaProcess replica) {
        return new LoadGenerator(workload, 100 * loads++, 100, 0)
                .sendOverlapping(
                        10, 30, (edits, _) -> replica.api().batch(edits, "").json());
    }

    private void inTunnel(Step step) throws Exception {
        linksOf(train).forEach(LinkProxy::cut);
        linksOf(train).forEach(LinkProxy::reset);
        step.run();
        linksOf(train).forEach(LinkProxy::heal);
    }

    private void awaitReclaiming() throws Exception {
        // The mark must stay the depot's last write, so it follows any that the depot makes in admitting the train's.
        Thread.sleep(2_000);
        String tag = home.api()
                .call("PUT", "/v1/records/notes/mark", "{}")
                .path("tag")
                .asText();
        for (ReplicaProcess depot : List.of(home, other)) {
            for (String map : List.of("oldest", "reclaimed")) {
                while (!depot.api()
                        .get("/v1/clocks")
                        .json()
                        .path(map)
                        .toString()
                        .contains(tag)) {
                    Thread.sleep(500);
                }
            }
        }
    }

    private static void awaitWritesOf(ReplicaProcess writer, ReplicaProcess reader) throws Exception {
        String tag = writer.api()
                .call("PUT", "/v1/records/notes/last?merge=latest", "{}")
                .path("tag")
                .asText();
        reader.api().get("/v1/status?timeout=60s&wait_for=" + tag).json();
    }
}
