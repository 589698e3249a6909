package tideline.sync.host;

import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;

class LastContextTest {
    /** An import asks on the commit lane, while the loop asks too. */
    @Test
    void twoThreadsNeverShareAContext() {
        var contexts = new LastContext();
        var lineage = new Lineage();
        CausalContext own = contexts.of(ClockMap.EMPTY, lineage);

        CausalContext others = CompletableFuture.supplyAsync(
                        () -> contexts.of(ClockMap.EMPTY, lineage), Thread.ofVirtual()::start)
                .join();

        assertNotSame(own, others);
        assertSame(own, contexts.of(ClockMap.EMPTY, lineage));
    }
}
