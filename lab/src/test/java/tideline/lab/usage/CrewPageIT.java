package tideline.lab.usage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tideline.client.Edit;
import tideline.client.Json;
import tideline.client.Query;
import tideline.client.Records;
import tideline.client.Stored;
import tideline.client.Tag;
import tideline.lab.demo.CrewSite;
import tideline.lab.fleet.SmallFleet;

/** The crews' page, on the smallest phone, must never hide a defect that some crew has rated as dangerous. */
class CrewPageIT {
    private static final String DEFECTS = "line-defects";
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @AutoClose
    private static Browser browser;

    @AutoClose
    private static SmallFleet fleet;

    @AutoClose
    private static CrewSite site;

    private static SmallFleet.Train train;
    private static Records<Json> office;

    @BeforeAll
    static void start() throws Exception {
        browser = new Browser();
        browser.emulatePhone(320);
        site = new CrewSite();
        fleet = SmallFleet.start(1, "--allow-origin", site.origin());
        train = fleet.trains().getFirst();
        office = fleet.depot().records(DEFECTS, Json.class);
        site.add("train-1", train.process().api().url(), train.link());
    }

    /** With {@code latest}, it hides whatever the test before has left. */
    @BeforeEach
    void logOneCrack() {
        Json crack = Json.of(Map.of("line", 12, "status", "open", "note", "Crack", "severity", 3));
        Tag logged = fleet.depot().write(Edit.put(DEFECTS, "D1", crack).merging(Edit.Merge.LATEST));
        train.client().after(logged, PATIENCE).digest();
        browser.open(site.origin() + "/train-1/");
        browser.awaitText("#defects [data-severity='3']", "Crack");
    }

    @Test
    void aDefectRaisedInATunnelStaysListedThoughAnotherMarksItFixed() {
        enterTunnel();
        browser.click(".defect option[value='5']");
        browser.awaitText("#defects [data-severity='5']", "Crack");
        office.patch("D1", Map.of("status", "fixed"));
        train.link().heal();

        browser.awaitText(".choices", "depot-1 marked it fixed");
        browser.awaitText(".choices", "train-1 kept it open, at 5 · stop trains");
        browser.awaitText("#defects [data-severity='5']", "crews disagree");
        assertEquals(List.of(), browser.overflowingText());
        assertEquals(List.of(), browser.clippedMenus());

        browser.click(".choices [data-severity='5']");
        browser.awaitNone(".conflict");
        browser.awaitText("#defects [data-severity='5']", "Crack");
        awaitDepot();
        assertEquals(Map.of(), office.get("D1").orElseThrow().conflicts());
    }

    @Test
    void aDefectMarkedFixedInATunnelComesBackIfAnotherRaisedIt() {
        enterTunnel();
        office.patch("D1", Map.of("severity", 5));
        browser.click(".defect button");
        browser.awaitText("#note", "Nothing is open");
        train.link().heal();

        browser.awaitText(".choices", "depot-1 rated it 5 · stop trains");
        browser.awaitText("#defects [data-severity='5']", "Crack");
    }

    @Test
    void theWorstOfTwoRatingsIsListedThoughTheOtherIsLater() {
        enterTunnel();
        office.patch("D1", Map.of("severity", 5));
        browser.click(".defect option[value='1']");
        browser.awaitText("#defects [data-severity='1']", "Crack");
        train.link().heal();

        browser.awaitText(".choices", "train-1 rated it 1 · note");
        browser.awaitText("#defects [data-severity='5']", "Crack");
        assertEquals("5", browser.run("return document.querySelector('.defect select').value"));
    }

    @Test
    void aNullThatIsChosenStaysAValue() {
        enterTunnel();
        String crack = "{\"crew\":null,\"line\":12,\"note\":\"Crack\",\"severity\":3,\"status\":\"open\"}";
        train.client().records(DEFECTS, Json.class).put("D1", Json.parse(crack));
        office.patch("D1", Map.of("crew", "north"));
        train.link().heal();
        browser.awaitText(".choices", "train-1 set its crew to null");

        browser.run(
                "[...document.querySelectorAll('.choices button')].find((b) => b.textContent.includes('null')).click()");

        browser.awaitNone(".conflict");
        awaitDepot();
        assertEquals(Json.parse(crack), office.get("D1").orElseThrow().body());
    }

    @Test
    void choosingARatingDoesNotChooseALine() {
        enterTunnel();
        Tag moved = office.patch("D1", Map.of("line", 7, "severity", 5));
        Tag rated = train.client()
                .records(DEFECTS, Json.class)
                .patch("D1", Map.of("line", 12, "status", "open", "severity", 1));
        train.link().heal();
        browser.awaitText("#conflicts", "Which line is right");

        browser.run(
                "[...document.querySelectorAll('.choices button')].find((b) => b.textContent.includes('stop trains')).click()");

        browser.awaitText("#conflicts:not(:has(.conflict + .conflict))", "Which line is right");
        awaitDepot();
        Stored<Json> crack = office.get("D1").orElseThrow();
        assertEquals(Set.of("line"), crack.conflicts().keySet());
        assertEquals(
                Set.of(moved, rated),
                Set.of(
                        crack.winners().get("line").tag(),
                        crack.conflicts().get("line").getFirst().tag()));
    }

    @Test
    void aRatingThatTheCrewHasNotSeenIsNotReplaced() {
        browser.run("window.oldButton = document.querySelector('.defect button')");
        office.patch("D1", Map.of("severity", 5));
        browser.awaitText("#defects [data-severity='5']", "Crack");

        browser.run("oldButton.click()");
        browser.awaitText("#problem", "has just changed");
    }

    @Test
    void anOldDangerousDefectIsListedAheadOfFiftyNewerOnes() {
        logADangerousDefectAndFiftyNewerOnLine7();
        browser.click("#line option[value='7']");

        browser.awaitText("#note", "newest 50");
        browser.awaitText("#defects li", "N10");
    }

    @Test
    void aLineIsNotVouchedForBeforeItsDangerousDefectsHaveBeenFetched() {
        browser.awaitText("#sync", "Up to date");
        browser.run("""
                const real = window.fetch;
                const held = new Promise((resolve) => (window.release = resolve));
                window.fetch = async (url, request) => {
                  if (url.includes("/query?")) await held;
                  return real(url, request);
                };
                """);
        logADangerousDefectAndFiftyNewerOnLine7();
        browser.click("#line option[value='7']");

        browser.awaitText("#defects", "N61");
        assertEquals("", browser.run("return document.getElementById('note').textContent"));

        browser.run("release()");
        browser.awaitText("#note", "newest 50");
        browser.awaitText("#sync", "Up to date");
    }

    @Test
    void aChoiceThatTheDeadReplicaDidNotSaveIsTakenBackAndTheComplaintEndsWithTheOutage() throws Exception {
        train.process().kill();
        browser.click(".defect option[value='5']");
        browser.awaitText("#problem", "may not have been saved");
        browser.awaitText("#sync", "does not answer");
        assertEquals("3", browser.run("return document.querySelector('.defect select').value"));

        train.process().start();
        browser.awaitText("#sync", "Up to date");
        browser.awaitNone("#problem");
    }

    @Test
    void aCrewWithANewDiskLogsDefectsInATunnelAndIsToldThatItsListIsIncomplete() throws Exception {
        enterTunnel();
        train.process().kill();
        train.process().wipe();
        train.process().start();
        browser.open(site.origin() + "/train-1/");
        browser.awaitText("#incomplete", "This list is incomplete");

        log("Landslip");
        browser.awaitText("#defects", "Landslip");
        browser.click(".defect button");
        browser.awaitNone(".defect");
        assertEquals("", browser.run("return document.getElementById('note').textContent"));

        train.link().heal();
        browser.awaitText("#defects", "Crack");
        browser.awaitNone("#incomplete");
    }

    @Test
    void aDefectWhoseAnswerWasLostIsNeitherLoggedTwiceNorReplacedByTheNext() {
        browser.click("#line option[value='30']");
        browser.run("""
                const real = window.fetch;
                window.losses = 2;
                window.fetch = async (url, request) => {
                  const answer = await real(url, request);
                  if (url.includes("/batch") && losses-- > 0) throw new TypeError("the answer was lost");
                  return answer;
                };
                """);
        log("Broken rail");
        browser.awaitText("#problem", "may not have been saved");
        browser.awaitText("#defects", "Broken rail");
        log("Weeds");
        browser.awaitText("#defects", "Weeds");
        log("Weeds");
        browser.awaitNone("#log:valid");

        List<String> notes = train.client()
                .records(DEFECTS, Json.class)
                .query(Query.where(Map.of("line", 30)).ascending("note"))
                .map(defect -> defect.body().members().get("note").as(String.class))
                .toList();
        assertEquals(List.of("Broken rail", "Weeds"), notes);

        browser.click(".defect:last-child button");
        browser.awaitNone(".defect + .defect");
        log("Broken rail");
        browser.awaitText("#defects", "Broken rail");
    }

    @Test
    void aRecordOfOddValuesDoesNotBlankTheList() {
        String odd = "{\"toString\":0}";
        String body = "{\"line\":12,\"status\":\"open\",\"severity\":%s,\"note\":%s,\"km\":%s}";
        Records<Json> defects = train.client().records(DEFECTS, Json.class);
        defects.put("odd", Json.parse(body.formatted(odd, odd, odd)));
        try {
            browser.open(site.origin() + "/train-1/");
            browser.awaitText("#defects", odd);
            browser.awaitText("#defects", "Crack");
        } finally {
            defects.delete("odd");
        }
    }

    @Test
    void aLiveQueryThatFallsSilentIsOpenedAgain() {
        watchOverASocketThatDies();

        logOnLine30("Loose clip");

        browser.awaitText("#defects", "Loose clip");
    }

    /** It is given up after 15 s, and {@code current} may outlast a cut by only 10. */
    @Test
    void aSilentSocketIsDoubtedBeforeItIsGivenUpAndTrustedAgainIfItSpeaks() {
        watchOverASocketThatDies();
        browser.run("window.silent = socket");
        browser.awaitText("#sync", "Up to date");

        browser.awaitText("#sync", "Catching up");
        assertEquals(true, browser.run("silent.isDead = false; return silent.readyState === WebSocket.OPEN"));

        browser.run("silent.onmessage({ data: new TextEncoder().encode(': still here\\n\\n') })");
        browser.awaitText("#sync", "Up to date");
        assertEquals(true, browser.run("return socket === silent"));
    }

    @Test
    void thePageIsNotUpToDateWhileItsPollHangs() {
        browser.awaitText("#sync", "Up to date");

        browser.run("window.fetch = () => new Promise(() => {})");

        browser.awaitText("#sync", "Catching up");
    }

    @Test
    void thePageIsNotUpToDateOnceASlowPollHasBroughtAnOldStatus() {
        browser.awaitText("#sync", "Up to date");
        browser.run("""
                const real = window.fetch;
                const held = new Promise((resolve) => (window.release = resolve));
                let isSlow = false;
                window.fetch = async (url, request) => {
                  if (isSlow) {
                    document.querySelector("#note").after(Object.assign(document.createElement("p"), { id: "next", textContent: "poll" }));
                    await new Promise(() => {});
                  }
                  const answer = await real(url, request);
                  if (url.includes("/query?")) {
                    isSlow = true;
                    window.asked = performance.now();
                    await held;
                  }
                  return answer;
                };
                """);
        browser.awaitText("#sync", "Catching up");

        browser.run("setTimeout(release, asked + 7500 - performance.now())");

        browser.awaitText("#next", "poll");
        assertEquals("catching-up", browser.run("return sync.dataset.state"));
    }

    @Test
    void afterAnOutageThePageIsUpToDateOnlyWithAFreshList() {
        watchOverASocketThatDies();
        browser.run("window.realFetch = fetch; window.fetch = () => Promise.reject(new TypeError('no power'))");
        browser.awaitText("#sync", "does not answer");
        logOnLine30("Bent sign");

        browser.run("window.fetch = realFetch");

        browser.awaitText("#sync", "Up to date");
        assertEquals(true, browser.run("return defects.textContent.includes('Bent sign')"));
    }

    @AfterEach
    void clearLine30() {
        train.client().write(Edit.delete(DEFECTS, "unheard"));
    }

    /** As when the replica's machine loses power: nothing more arrives, not even a close. */
    private static void watchOverASocketThatDies() {
        browser.run("""
                window.WebSocket = class extends WebSocket {
                  constructor(url) {
                    super(url);
                    window.socket = this;
                    this.addEventListener("message", (event) => this.isDead && event.stopImmediatePropagation());
                  }
                };
                """);
        logOnLine30("Worn paint");
        browser.click("#line option[value='30']");
        browser.awaitText("#defects", "Worn paint");
        browser.run("socket.isDead = true");
    }

    private static void logADangerousDefectAndFiftyNewerOnLine7() {
        for (int i = 10; i < 62; i++) {
            int severity = i == 10 ? 5 : 1;
            var body = Map.of("line", 7, "status", "open", "note", "N" + i, "logged_at", "" + i, "severity", severity);
            office.put("N" + i, Json.of(body));
        }
    }

    private static void logOnLine30(String note) {
        Json defect = Json.of(Map.of("line", 30, "status", "open", "note", note, "severity", 3));
        train.client().write(Edit.put(DEFECTS, "unheard", defect));
    }

    private static void log(String note) {
        browser.run("log.note.value = arguments[0]; log.km.value = 41.5", note);
        browser.click("#log button");
    }

    private static void enterTunnel() {
        train.link().cut();
        train.link().reset();
    }

    private static void awaitDepot() {
        Tag last = train.client()
                .records(DEFECTS, Json.class)
                .get("D1")
                .orElseThrow()
                .tag();
        fleet.depot().after(last, PATIENCE).digest();
    }
}
