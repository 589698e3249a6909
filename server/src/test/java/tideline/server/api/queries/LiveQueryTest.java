package tideline.server.api.queries;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class LiveQueryTest {
    @Test
    void aRunThatWasHeldUpIsNotFollowedByALongRest() {
        assertEquals(MILLISECONDS.toNanos(40), LiveQuery.restNanos(MILLISECONDS.toNanos(10)));
        assertEquals(SECONDS.toNanos(1), LiveQuery.restNanos(SECONDS.toNanos(20)));
    }
}
