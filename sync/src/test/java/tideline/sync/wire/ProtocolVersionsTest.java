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
    void whatThisBuildOffersIsStillTheNumberTwoToAPlainReaderOfVarints() {
        ByteWriter out = new ByteWriter();
        ProtocolVersions.write(ProtocolVersions.NEWEST, out);

        ByteReader in = new ByteReader(out.toBytes());
        assertEquals(2, in.varLong());
        in.expectEnd();
        assertEquals(ProtocolVersions.NEWEST, ProtocolVersions.read(new ByteReader(out.toBytes())));
    }

    @Test
    void theNewestVersionInCommonIsChosen() {
        assertEquals(2, read("02"));
        assertEquals(3, read("8200"));
        assertEquals(4, read("828000"));
        assertEquals(5, read("82808000"));
        assertEquals(6, read("8280808000"));
        assertEquals(6, read("828080808000"), "a later release that speaks 2 to 7");
        assertEquals(6, read("8600"), "a later release that speaks 6 and 7");
    }

    @Test
    void withNoneInCommonBothRangesAreNamed() {
        assertEquals(
                "versions 7 to 8 of the protocol cannot link with versions 2 to 6",
                assertThrows(MalformedException.class, () -> read("8700")).getMessage());
        assertThrows(MalformedException.class, () -> read("01"));
    }

    private static int read(String hex) {
        return ProtocolVersions.read(new ByteReader(HexFormat.of().parseHex(hex)));
    }
}
