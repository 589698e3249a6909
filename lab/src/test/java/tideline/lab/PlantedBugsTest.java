package tideline.lab;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlantedBugsTest {
    /** Planting them all takes an hour, so it is seldom done, and a patch could otherwise go stale unnoticed. */
    @Test
    void everyPatchStillApplies() throws Exception {
        String script =
                "for p in lab/planted/*.patch; do patch -p1 --dry-run --force --quiet <$p >/dev/null || echo $p; done";
        Process stale = new ProcessBuilder("sh", "-c", script)
                .directory(Path.of("..").toFile())
                .redirectErrorStream(true)
                .start();
        assertEquals(List.of(), stale.inputReader().lines().toList());
    }
}
