package tideline.lab.usage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.client.Edit;
import tideline.lab.demo.CrewSite;
import tideline.lab.fleet.SmallFleet;

@Timeout(300)
class ScopedPagesIT {
    @Test
    void thePagesOfATrainThatHoldsOneLineShowThatLineAndNeverCallAnotherClear() throws Exception {
        try (var browser = new Browser();
                var site = new CrewSite();
                var fleet = SmallFleet.start(1, "--allow-origin", site.origin(), "--scope", "line-defects/L012")) {
            SmallFleet.Train train = fleet.trains().getFirst();
            site.add("train-1", train.process().api().url(), train.link());
            fleet.depot()
                    .write(Edit.put("line-defects", "L012.a", Map.of("line", 12, "status", "open", "note", "Crack")));

            browser.open(site.origin() + "/train-1/");
            browser.awaitText("#defects", "Crack");
            browser.awaitText("#sync", "Up to date");

            browser.click("#line option[value='7']");
            browser.awaitText("#sync", "does not hold this line");
            assertEquals("", browser.run("return document.querySelector('#note').textContent"));
            browser.type("#log [name=note]", "Branch on the wire");
            browser.type("#log [name=km]", "5");
            browser.click("#log button");
            while (!fleet.depotApi()
                    .get("/v1/records/line-defects?prefix=L007.")
                    .body()
                    .contains("Branch")) {
                Thread.sleep(100);
            }

            browser.open(train.process().api().url() + "/#records");
            browser.awaitText("#state-meaning", "holds only line-defects/L012");
            browser.awaitText("#record-list", "L012.a");
            browser.open(fleet.depotUrl());
            browser.awaitText("#fleet-rows", "holds only line-defects/L012");
        }
    }
}
