package tideline.sync.metadata;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteReader;
import tideline.base.disk.ChecksummedFile;
import tideline.clock.ClockMap;
import tideline.sync.metadata.ReplicaMetadata.Contact;
import tideline.sync.wire.Membership;

class ReplicaMetadataTest {
    private static final Contact DEPOT = new Contact("depot-1:7400", "depot-1");

    private final ReplicaMetadata metadata = new ReplicaMetadata(
            false,
            new Membership(Membership.Stage.COMMITTED, null, List.of(1L)),
            List.of(DEPOT),
            ClockMap.EMPTY,
            List.of(),
            List.of(),
            ClockMap.EMPTY);

    /** Every release drops such a contact as it starts, and saves at once if its contacts have changed. */
    @Test
    void anEarlierReleaseFindsAContactThatIsNotAmongItsPeers() {
        List<Contact> contacts = ChecksummedFile.parse(metadata.toBytes(), ReplicaMetadataTest::contactsIn)
                .orElseThrow();

        assertEquals(List.of(DEPOT, new Contact("", "")), contacts);
    }

    @Test
    void metadataIsReadBackAsItWasSaved() {
        assertEquals(metadata, ReplicaMetadata.parse(metadata.toBytes()));
    }

    /** As 0.1.0 reads them. */
    private static List<Contact> contactsIn(ByteReader in) {
        in.varLong();
        in.bool();
        Membership.readFrom(in);
        return in.list(_ -> new Contact(in.string(), in.string()));
    }
}
