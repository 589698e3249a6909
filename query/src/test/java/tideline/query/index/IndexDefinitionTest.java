package tideline.query.index;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.query.FieldPath;

/** The folders named here are those that release 0.3.0 made. A folder that no index claims is deleted at the start. */
class IndexDefinitionTest {
    @Test
    void anIndexOnANumberedPathLeavesTheFilesThatHoldThatPathsOldMeaning() {
        assertNotEquals("c.i.b4639916f85c3662", folderOf("i", "a", "0"));
    }

    @Test
    void anyOtherIndexKeepsItsFiles() {
        assertEquals("c.j.eef71efe43d03e18", folderOf("j", "b", "x"));
    }

    private static String folderOf(String name, String... path) {
        return new IndexDefinition("c", name, List.of(new FieldPath(List.of(path)))).folderName();
    }
}
