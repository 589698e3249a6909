package tideline.lab.usage;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.client.Edit;
import tideline.lab.fleet.SmallFleet;

@Timeout(300)
class ScopedPageIT {
    @Test
    void aScopedTrainsPageListsItsRecordsAndBothPagesNameItsScopeAsText() throws Exception {
        try (var browser = new Browser();
                var fleet = SmallFleet.start(1, "--scope", "defects/<b>")) {
            SmallFleet.Train train = fleet.trains().getFirst();
            assertFalse(train.client()
                    .write(List.of(Edit.put("defects", "<b>1", Map.of())))
                    .outsideScope());
            assertTrue(train.client()
                    .write(List.of(Edit.put("defects", "other", Map.of())))
                    .outsideScope());

            browser.open(train.process().api().url() + "/#records");
            browser.awaitText("#state-meaning", "holds only defects/<b>");
            browser.awaitText("#record-list", "<b>1");
            browser.open(fleet.depotUrl());
            browser.awaitText("#fleet-rows", "holds only defects/<b>");
            browser.awaitText("#fleet-rows", "scopes need a second depot");
        }
    }
}
