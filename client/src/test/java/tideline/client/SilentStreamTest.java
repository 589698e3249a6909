package tideline.client;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.client.TidelineException.NoAnswer;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SilentStreamTest {
    @Test
    void aLiveQueryThrowsOnceThePromisedKeepAlivesStayAway() throws IOException {
        try (var replica = new ScriptedReplica()) {
            replica.extraHeaders.put("Tideline-Keep-Alive-Millis", "50");
            replica.fallsSilentAfterSending("\n");

            try (var counts = replica.client.records("defects", Json.class).watchCount(Query.ALL)) {
                assertThrows(NoAnswer.class, counts::findFirst);
            }
        }
    }
}
