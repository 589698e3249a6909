package tideline.lab.usage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.client.Endpoint;
import tideline.client.Json;
import tideline.client.Records;
import tideline.client.Stored;
import tideline.client.Tag;
import tideline.client.Tideline;
import tideline.lab.fleet.SmallFleet;

class PageIT {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final String MARKUP = "<img src=x onerror='window.attacked=1'>";

    @AutoClose
    private static Browser browser;

    @AutoClose
    private static SmallFleet fleet;

    @BeforeAll
    static void start() throws Exception {
        browser = new Browser();
        browser.emulatePhone();
        fleet = SmallFleet.start(1);
    }

    @Test
    void aConflictFromATunnelIsShownAndResolvedWithoutHarmToTheValueOrTheReader() {
        SmallFleet.Train train = fleet.trains().getFirst();
        String id = "../" + MARKUP;
        Json crews = Json.parse("{\"__proto__\":[12345678901234567890.10,\"" + MARKUP + "\"]}");
        browser.open(train.process().api().url());
        browser.awaitText("#state", "Current");

        train.link().cut();
        train.link().reset();
        train.client().records("defects", Json.class).put(id, crews);
        fleet.depot().records("defects", Json.class).patch(id, Map.of("__proto__", "the office's"));
        Tag inTunnel = train.client().records("defects", Json.class).put("agreed", Json.parse("{\"severity\":3}"));
        fleet.depot().records("defects", Json.class).patch("agreed", Map.of("severity", 3));
        browser.awaitText("#state", "Offline");
        browser.awaitText("#sending", "2 writes");
        browser.awaitText("#fleet-rows", "no link: ");
        train.link().heal();
        browser.awaitText("#state", "Current");
        fleet.depot().after(inTunnel, PATIENCE).digest();

        browser.open(fleet.depotUrl() + "/#conflicts");
        browser.awaitText("#record .choice.busy", "12345678901234567890.10");
        browser.awaitText("#record .choice.busy", "Written meanwhile on train-1, ");
        browser.awaitText("#record .choice.idle", "Written on depot-1, ");
        browser.awaitText("#record h2", id);
        assertEquals(0, browser.count("main img"));
        assertEquals(1, browser.count("#record-list li"), "the same value from two writers is nothing to resolve");
        assertEquals(List.of(), browser.overflowingText());
        browser.click("#record .choice.busy button");
        browser.awaitText("#record-note", "No record has a conflict");

        Stored<Json> settled =
                fleet.depot().records("defects", Json.class).get(id).orElseThrow();
        assertEquals(crews, settled.body());
        assertEquals(Map.of(), settled.conflicts());
        assertNull(browser.run("return window.attacked"));
    }

    @Test
    void aChoiceDoesNotReplaceAValueThatArrivedAfterThePageWasDrawn() {
        SmallFleet.Train train = fleet.trains().getFirst();
        Records<Json> office = fleet.depot().records("defects", Json.class);
        train.link().cut();
        train.link().reset();
        Tag inTunnel = train.client().records("defects", Json.class).patch("late", Map.of("severity", 1));
        office.patch("late", Map.of("severity", 2));
        train.link().heal();
        fleet.depot().after(inTunnel, PATIENCE).digest();
        browser.open(fleet.depotUrl() + "/?late#conflicts");
        browser.awaitText("#record h2", "late");

        office.patch("late", Map.of("severity", 5));
        browser.click("#record .choice.busy button");

        try {
            browser.awaitText("#record .problem", "has just changed");
            assertEquals(
                    Json.parse("{\"severity\":5}"),
                    office.get("late").orElseThrow().body());
        } finally {
            office.delete("late");
        }
    }

    @Test
    void aNullThatIsChosenStaysAValue() {
        SmallFleet.Train train = fleet.trains().getFirst();
        Records<Json> office = fleet.depot().records("defects", Json.class);
        Json unassigned = Json.parse("{\"crew\":null}");
        train.link().cut();
        train.link().reset();
        Tag inTunnel = train.client().records("defects", Json.class).put("nobody", unassigned);
        office.patch("nobody", Map.of("crew", "north"));
        train.link().heal();
        fleet.depot().after(inTunnel, PATIENCE).digest();
        try {
            browser.open(fleet.depotUrl() + "/?nobody#conflicts");
            browser.awaitText("#record .choice.busy", "null");

            browser.click("#record .choice.busy button");

            browser.awaitText("#record-note", "No record has a conflict");
            assertEquals(unassigned, office.get("nobody").orElseThrow().body());
        } finally {
            office.delete("nobody");
        }
    }

    @Test
    void settlingAllOfALaterPageOfConflictsLeadsBackToTheFirst() {
        SmallFleet.Train train = fleet.trains().getFirst();
        Records<Json> office = fleet.depot().records("a-many", Json.class);
        List<String> ids = IntStream.rangeClosed(10, 60).mapToObj(n -> "D" + n).toList();
        train.link().cut();
        train.link().reset();
        List<Tag> inTunnel = ids.stream()
                .map(id -> train.client().records("a-many", Json.class).patch(id, Map.of("severity", 1)))
                .toList();
        ids.forEach(id -> office.patch(id, Map.of("severity", 2)));
        train.link().heal();
        fleet.depot().after(inTunnel.getLast(), PATIENCE).digest();
        try {
            browser.open(fleet.depotUrl() + "/?many#conflicts");
            browser.awaitText("#record h2", "D10");
            browser.click("#next-page");
            browser.awaitText("#record h2", "D60");

            browser.click("#record .choice.busy button");

            browser.awaitText("#record h2", "D10");
        } finally {
            ids.forEach(office::delete);
        }
    }

    @Test
    void aVeryDeepValueHidesNoRecord() {
        Records<Json> deep = fleet.depot().records("a-deep", Json.class);
        deep.put(
                "A", Json.parse("{\"trace\":" + "[".repeat(100_000) + "\"]\\\"\"" + "]".repeat(100_000) + ",\"z\":7}"));
        deep.put("B", Json.parse("{}"));
        try {
            browser.open(fleet.depotUrl() + "/?deep#records");

            browser.awaitText("#record-list", "B");
            browser.awaitText("#record", "too deep to show");
            browser.awaitText("#record .field:last-child", "7");
        } finally {
            deep.delete("A");
            deep.delete("B");
        }
    }

    @Test
    void theQueryBoxSelectsAndSortsAndSaysWhatIsWrongWithASelector() {
        List.of(3, 5, 4)
                .forEach(wear -> fleet.depot().records("rails", Json.class).patch("R" + wear, Map.of("wear", wear)));
        browser.open(fleet.depotUrl() + "/?#records");
        browser.click("#collection option:last-child");
        browser.awaitText("#record-list", "R3");

        browser.click("#query summary");
        browser.type("#sort", "wear desc");
        browser.type("#selector", "{\"wear\":{\"$gte\":4}}\n");
        browser.awaitText("#record-note", "No index fits");
        assertEquals(
                List.of("R5", "R4"),
                browser.run("return [...document.querySelectorAll('#record-list b')].map((id) => id.textContent)"));
        assertEquals(List.of(), browser.overflowingText());

        browser.type("#selector", "}\n");
        browser.awaitText("#record-note", "The selector is not JSON");
    }

    @Test
    void aSelectorThatHasAKeyTwiceIsRefusedAndLosesNoCondition() {
        fleet.depot().records("rails", Json.class).patch("R3", Map.of("wear", 3));
        browser.open(fleet.depotUrl() + "/?#records");
        browser.click("#collection option:last-child");
        browser.awaitText("#record-list", "R3");

        browser.click("#query summary");
        browser.type("#selector", "{\"wear\":{\"$gte\":4},\"wear\":{\"$lt\":9}}\n");

        browser.awaitText("#record-note", "wear");
        // Or the next test's address would not load the page afresh.
        browser.open("about:blank");
    }

    @Test
    void aFleetOfThousandsShowsTheMostUrgentFirstAndFindsAnyOther() {
        browser.open(fleet.depotUrl());
        browser.awaitText("#fleet-rows", "train-1");

        // Multiplies the one real train in the depot's answers.
        browser.run("""
                const real = window.fetch;
                window.fetch = async (url, request) => {
                  const answer = await real(url, request);
                  if (!url.startsWith("v1/fleet")) return answer;
                  const fleet = await answer.json();
                  const train = fleet.replicas.find((replica) => replica.role === "train");
                  const trains = (first, total, describe) =>
                    Array.from({ length: total }, (_, i) => ({ ...train, ...describe(i), name: `train-${first + i}` }));
                  const link = (i) => ({ linked: true, state: i < 700 ? "catching-up" : "current", warnings: i === 1500 ? ["disk-low"] : [] });
                  const absence = (i) => ({ linked: false, last_seen_seconds: 60, unsent_writes: 0, seconds_until_snapshot: (399 - i) * 50 });
                  return Response.json({ ...fleet, replicas: [...trains(1, 2000, link), ...trains(2001, 400, absence)] }, { headers: { "Tideline-State": "current" } });
                };
                """);

        browser.awaitText("#fleet-filters", "700 behind");
        browser.awaitText("#fleet-filters", "400 silent");
        browser.awaitText("#fleet-rows tr", "train-2399");
        browser.awaitText("#fleet-rows tr", "in 50 s");
        assertEquals(2400, browser.count("#mosaic i"));
        assertEquals(50, browser.count("#fleet-rows tr"));
        assertEquals(List.of(), browser.overflowingText());
        browser.type("#fleet-search", "train-2400");
        browser.awaitText("#fleet-rows tr", "needs a snapshot");
        browser.run("document.querySelector('#fleet-search').value = ''");
        browser.type("#fleet-search", "disk low");
        browser.awaitText("#fleet-rows tr", "train-1501");
        browser.awaitText("#fleet-rows tr", "disk low");
    }

    @Test
    void thePageAsksForATokenAndSaysWhenTheReplicaIsGone(@TempDir Path folder) throws Exception {
        try (var depot = GuardedDepot.start(folder, "http");
                var client = Tideline.connect(Endpoint.at(depot.url()).withToken(GuardedDepot.WRITE_TOKEN))) {
            client.records("assets", Json.class).patch("A1", Map.of("kind", "points"));

            browser.open(depot.url() + "/#records");
            browser.type("#token", "a-wrong-guess\n");
            browser.awaitText("#sign-in-reason", "does not know that token");
            browser.type("#token", GuardedDepot.READ_TOKEN + "\n");
            browser.awaitText("#record", "points");
            browser.awaitText("#state", "Current");

            depot.kill();
            browser.awaitText("#state-meaning", "does not answer");
        }
    }
}
