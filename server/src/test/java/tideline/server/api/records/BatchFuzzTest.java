package tideline.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Merge;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.server.http.Problem;

/** Set JAZZER_FUZZ=1 to search; otherwise only the seeds are run. */
class BatchFuzzTest {
    static Stream<byte[]> seeds() {
        return Stream.of(
                        "{\"op\":\"put\",\"collection\":\"c\",\"id\":\"é\",\"body\":{\"a\":[1.5e3,{\"b\":\"\\n\"}],\"\":null}}",
                        "{\"op\":\"patch\",\"collection\":\"c\",\"id\":\"\\ud83d\\ude82\",\"body\":{\"a\":null},\"merge\":\"latest\"}\n\n",
                        "{\"op\":\"delete\",\"collection\":\"c\",\"id\":\"1\",\"resolves\":[\"w:0123456789abcdef:1\"]}\r\n{")
                .map(seed -> seed.getBytes(UTF_8));
    }

    /** An edit that got past the door and then failed to encode would stop the replica. */
    @MethodSource("seeds")
    @FuzzTest(maxDuration = "60s")
    void whateverIsLetInCanBeLoggedAndVerified(byte[] body) {
        List<Edit> edits;
        try {
            edits = BatchParser.parse(
                    body == null ? new byte[0] : body, Merge.KEEP, new UpdateParser(_ -> {}), new BatchPlaces());
        } catch (Problem refusal) {
            assertTrue(refusal.status() == 400 || refusal.status() == 413);
            return;
        }
        var lineage = new Lineage();
        lineage.add(new Clock(1, "fuzzer", List.of()));
        List<Write> writes = new ArrayList<>();
        for (Edit edit : edits) {
            long tick = writes.size() + 1;
            writes.add(
                    new Write(new Tag(1, tick), tick, edit.op(), edit.merge(), edit.key(), edit.fields(), List.of()));
        }
        List<Block> blocks = Blocks.encode(writes, lineage);
        blocks.forEach(Block::verify);
        assertEquals(
                writes,
                blocks.stream().flatMap(block -> block.writes().stream()).toList());
    }
}
