package tideline.lab.usage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.client.Edit;
import tideline.client.Endpoint;
import tideline.client.Json;
import tideline.client.Records;
import tideline.client.Rights;
import tideline.client.Tag;
import tideline.client.Tideline;
import tideline.client.Update;
import tideline.lab.fleet.SmallFleet;

/** The status page's lists of records and conflicts, in the hands of somebody who is in a hurry. */
class RecordsPageIT {
    private static final String KEEP_THE_RIVAL = "#record .choice.busy button";

    @AutoClose
    private static Browser browser;

    @AutoClose
    private static SmallFleet fleet;

    private final Records<Json> office = fleet.depot().records("stock", Json.class);

    @BeforeAll
    static void start() throws Exception {
        browser = new Browser();
        fleet = SmallFleet.start(1);
        fleet.depot()
                .write(IntStream.range(100, 220)
                        .mapToObj(km -> Edit.put("rails", "R" + km, Map.of("km", km)))
                        .toList());
    }

    @AfterEach
    void leave() {
        browser.open("about:blank");
        List.of("A", "B").forEach(office::delete);
    }

    @Test
    void aDoubleClickSettlesOneConflict() {
        clashOn("A");
        clashOn("B");
        browser.open(fleet.depotUrl() + "/#conflicts");
        browser.awaitText("#record h2", "stock / A");

        browser.doubleClick(KEEP_THE_RIVAL, () -> {
            browser.awaitText("#record h2", "stock / B");
            browser.run(
                    "const real = fetch; window.asked = []; window.fetch = (url, how) => asked.push(url) && real(url, how)");
        });

        assertEquals(false, browser.run("return asked.includes('v1/records/stock/B')"));
        assertFalse(office.get("B").orElseThrow().conflicts().isEmpty());
    }

    @Test
    void aChoiceDoesNotEraseAnOlderIncrementThatArrivedLate() {
        clashOn("A");
        inTunnel(train -> {
            Tag added = train.apply("A", Update.EMPTY.increment("count", -30));
            office.apply("A", Update.EMPTY.increment("count", 1));
            browser.open(fleet.depotUrl() + "/#conflicts");
            browser.awaitText("#record h2", "stock / A");
            return added;
        });
        Json sum = office.get("A").orElseThrow().body();

        browser.click(KEEP_THE_RIVAL);

        browser.awaitText("#record .problem", "has just changed");
        assertEquals(sum, office.get("A").orElseThrow().body());
    }

    @Test
    void conflictsAppearInAListThatWasEmpty() {
        browser.open(fleet.depotUrl() + "/#conflicts");
        browser.awaitText("#record-note", "No record has a conflict");

        clashOn("A");

        browser.awaitText("#record h2", "stock / A");
    }

    @ParameterizedTest
    @ValueSource(strings = {"km DESC", "-km", "km descending"})
    void aSortIsUnderstoodAndTheNextPageKeepsToItsQuery(String sort) {
        browser.open(fleet.depotUrl() + "/#records");
        browser.awaitText("#record-list", "R100");
        browser.click("#query summary");
        browser.type("#sort", sort + "\n");
        browser.awaitText("#record-list li", "R219");

        browser.type("#selector", "{\"km\":{\"$lt\":110}}");
        browser.click("#next-page");

        browser.awaitText("#record-list li", "R169");
    }

    @Test
    void aUserSeesWhichRangesAListCoversAndItGoesWithHerToken(@TempDir Path folder) throws Exception {
        try (var depot = GuardedDepot.start(folder, "http");
                var admin = Tideline.connect(Endpoint.at(depot.url()).withToken(GuardedDepot.ADMIN_TOKEN))) {
            admin.write(Edit.put("assets", "A1", Map.of()));
            admin.users().put("ann", Rights.NONE.reading("assets/A"));
            browser.open(depot.url() + "/#records");
            browser.type("#token", admin.users().issueToken("ann").token() + "\n");

            browser.awaitText("#record-note", "This covers only assets/A.");
            browser.awaitText("#state-meaning", "may not read the status");
            assertEquals(1, browser.count("#sign-in[hidden]"));

            admin.users().remove("ann");

            browser.awaitText("#sign-in-reason", "does not know that token");
            browser.awaitCount("#record-list li", 0);
        }
    }

    private void clashOn(String id) {
        inTunnel(train -> {
            Tag onTrain = train.patch(id, Map.of("count", 50));
            office.patch(id, Map.of("count", 70));
            return onTrain;
        });
        fleet.trains()
                .getFirst()
                .client()
                .after(office.get(id).orElseThrow().tag(), Duration.ofMinutes(1))
                .digest();
    }

    /** Returns once the depot has the write whose tag the work returns. */
    private static void inTunnel(Function<Records<Json>, Tag> work) {
        SmallFleet.Train train = fleet.trains().getFirst();
        train.link().cut();
        train.link().reset();
        Tag last = work.apply(train.client().records("stock", Json.class));
        train.link().heal();
        fleet.depot().after(last, Duration.ofMinutes(1)).digest();
    }
}
