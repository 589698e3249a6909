package tideline.lab.usage;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.lab.demo.CrewSite;

/** A browser allows six HTTP/1.1 connections to a host, over all its tabs. */
class TabsIT {
    @ParameterizedTest
    @ValueSource(strings = {"http", "https"})
    void tenTabsWithTwentyLiveQueriesBlockNeitherAWriteNorTheStatusPage(String scheme, @TempDir Path folder)
            throws Exception {
        try (var browser = new Browser();
                var site = new CrewSite();
                var depot = GuardedDepot.start(folder, scheme, "--allow-origin=" + site.origin())) {
            site.addPage("crew", Map.of("url", depot.url(), "token", GuardedDepot.WRITE_TOKEN));
            browser.open(site.origin() + "/crew/");
            for (int tabs = 1; tabs < 10; tabs++) {
                browser.openInNewTab(site.origin() + "/crew/");
            }
            browser.inEachTab(() -> {
                browser.run("""
                        const counter = document.body.appendChild(document.createElement("output"));
                        counter.id = "counter";
                        import(new URL("replica.js", location)).then(({ watch }) =>
                          watch({ collection: "line-defects", count: true }, ({ count }) => (counter.value = count)));
                        """);
                browser.awaitText("#counter", "0");
                browser.awaitText("#note", "Nothing is open");
            });

            browser.type("#log [name=note]", "Loose bolt");
            browser.type("#log [name=km]", "4.5\n");

            browser.inEachTab(() -> {
                browser.awaitText("#defects", "Loose bolt");
                browser.awaitText("#counter", "1");
            });
            browser.openInNewTab(depot.url() + "/#records");
            browser.type("#token", GuardedDepot.READ_TOKEN + "\n");
            browser.awaitText("#record", "Loose bolt");
        }
    }
}
