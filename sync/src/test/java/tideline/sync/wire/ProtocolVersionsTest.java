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
        assertEquals(7, in.varLong());
        in.expectEnd();
        assertEquals(ProtocolVersions.NEWEST, ProtocolVersions.read(new ByteReader(out.toBytes())));
    }

    @Test
    void theNewestVersionInCommonIsChosen() {
        assertEquals(7, read("8600"), "0.4.0, which speaks 6 and 7");
        assertEquals(7, read("07"));
        assertEquals(8, read("8700"), "0.5.0, which speaks 7 and 8");
        assertEquals(9, read("8900"), "a later release that speaks 9 and 10");
    }

    @Test
    void withNoVersionInCommonBothRangesAreNamed() {
        assertEquals(
                "versions 2 to 6 of the protocol cannot link with versions 7 to 9: upgrade the older replica, one release at a time",
                assertThrows(MalformedException.class, () -> read("8280808000")).getMessage());
        assertThrows(MalformedException.class, () -> read("8a00"));
    }

    private static int read(String hex) {
        return ProtocolVersions.read(new ByteReader(HexFormat.of().parseHex(hex)));
    }
}
