package tideline.files.content;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileReferenceTest {
    private static final FileId ID = FileId.of("a".repeat(64), "b".repeat(64), FileId.MAX_BYTES);

    @Test
    void aReferenceReadsBackWhateverItsTypeHolds() {
        var reference = new FileReference(ID, "text/plain; name=\"a\\b\"");
        assertEquals(reference, parse(reference.toJson()));
    }

    @Test
    void aReferenceThatALibraryHasRewrittenIsTheSameFile() {
        assertEquals(
                ID,
                parse("{ 'root': 'ROOT', 'more': {'bytes': 1}, 'bytes': 4.294967296E9, '$file': 'sha256:HASH' }")
                        .id());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'sha256:HASH'",
                "[{'$file':'sha256:HASH','root':'ROOT','bytes':1}]",
                "{'$file':'sha256:HASH','bytes':1}",
                "{'$file':'sha256:HASH','root':'ROOT'}",
                "{'$file':'sha256:HASH','root':'../ROOT','bytes':1}",
                "{'$file':'sha256:HASH','root':'ROOT','bytes':1.5}",
                "{'$file':'sha256:HASH','root':'ROOT','bytes':4294967297}"
            })
    void aValueWithAMissingOrBadMemberIsNoReference(String json) {
        assertNull(parse(json));
    }

    private static FileReference parse(String json) {
        return FileReference.parse(json.replace('\'', '"')
                .replace("HASH", ID.hashHex())
                .replace("ROOT", ID.rootHex())
                .getBytes(UTF_8));
    }
}
