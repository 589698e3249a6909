package tideline.sync.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.sync.model.ProtocolVersions;

class ProtocolVersionsTest {
    @Test
    void whatThisBuildOffersIsItsOldestVersionToAPlainReaderOfVarints() {
        ByteWriter out = new ByteWriter();
        ProtocolVersions.write(ProtocolVersions.NEWEST, out);

        ByteReader in = new ByteReader(out.toBytes());
        assertEquals(6, in.varLong());
        in.expectEnd();
        assertEquals(ProtocolVersions.NEWEST, ProtocolVersions.read(new ByteReader(out.toBytes())));
    }

    @Test
    void theNewestVersionInCommonIsChosen() {
        assertEquals(6, read("8280808000"), "0.3.0, which speaks 2 to 6");
        assertEquals(6, read("06"));
        assertEquals(7, read("8600"));
        assertEquals(7, read("8700"), "a later release that speaks 7 and 8");
    }

    @Test
    void withNoVersionInCommonBothRangesAreNamed() {
        assertEquals(
                "versions 2 to 3 of the protocol cannot link with versions 6 to 7: upgrade the older replica, one release at a time",
                assertThrows(MalformedException.class, () -> read("8200")).getMessage());
        assertThrows(MalformedException.class, () -> read("8800"));
    }

    private static int read(String hex) {
        return ProtocolVersions.read(new ByteReader(HexFormat.of().parseHex(hex)));
    }
}
