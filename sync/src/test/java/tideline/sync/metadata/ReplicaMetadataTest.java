package tideline.sync.metadata;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.metadata.ReplicaMetadata.Contact;
import tideline.sync.metadata.SavedState.Losses;
import tideline.sync.metadata.SavedState.OwnDisk;
import tideline.sync.model.Role;
import tideline.sync.wire.Answer;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.Membership;
import tideline.sync.wire.Target;

class ReplicaMetadataTest {
    private static final ClockMap WRITES = ClockMap.of(List.of(new Tag(-5, 7), new Tag(9, 300)));
    private static final Member TRAIN = new Member(
            Role.TRAIN,
            -3,
            2,
            9,
            0,
            true,
            false,
            false,
            1,
            "a1",
            List.of("depot-1"),
            List.of("yard:7400"),
            true,
            false);

    private final ReplicaMetadata metadata = new ReplicaMetadata(
            new Membership(Membership.Stage.COMMITTED, null, List.of(1L)),
            List.of(new Contact("depot-1:7400", "depot-1")),
            WRITES,
            List.of(new ReplicaMetadata.Lease("train-2", 12)),
            ClockMap.EMPTY,
            "depot-1",
            new SavedState(
                    new OwnDisk(TRAIN, List.of("b2"), false, -77),
                    new Losses(false, WRITES, 1_800_000_000_000L),
                    List.of(new Listing("train-1", List.of(TRAIN), 1)),
                    List.of(new Answer(-1, -3, true)),
                    List.of(new Target("depot-1", 4, -9, "c3", WRITES)),
                    List.of(),
                    List.of(List.of("depot-1", "depot-2"), List.of("depot-3")),
                    true),
            new SavedForks(WRITES, WRITES, ClockMap.EMPTY));

    @Test
    void metadataIsReadBackAsItWasSaved() {
        assertEquals(metadata, MetadataFormats.parse(metadata.toBytes()));
    }

    @Test
    void aRestoredDiskKeepsItsRosterAndTargetsButNotItsIdOrTheAnswersThatItHeld() {
        SavedState restored = metadata.forNewLog().state();

        assertFalse(metadata.restoring());
        assertTrue(restored.isRestoring());
        assertEquals(OwnDisk.UNKNOWN, restored.disk());
        assertEquals(List.of(), restored.answers());
        assertEquals(metadata.state().roster(), restored.roster());
        assertEquals(metadata.state().backlogs(), restored.backlogs());
    }
}
