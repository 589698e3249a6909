package tideline.cli.data;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
    @Test
    void aReplicaIsSyncedOnceAllThatItHeldWhenTheCommandBeganIsElsewhere() throws Exception {
        assertTrue(isSynced("'state':'current','unsent_writes':7,'handed_over_ago_millis':900"));

        assertFalse(isSynced("'state':'current','unsent_writes':0,'handed_over_ago_millis':1100"));
        assertFalse(isSynced("'state':'current','unsent_writes':0,'handed_over_ago_millis':null"));
        assertFalse(isSynced("'state':'current','unsent_writes':0"), "an older release cannot tell");
        assertFalse(isSynced("'state':'offline','handed_over_ago_millis':0"));
        assertFalse(isSynced("'state':'current','handed_over_ago_millis':0,'salvage_waiting':true"));
    }

    private static boolean isSynced(String members) throws Exception {
        var status = new ObjectMapper().readTree("{" + members.replace('\'', '"') + "}");
        return StatusCommand.obstacleIn(status, Duration.ofSeconds(1)).isEmpty();
    }
}
