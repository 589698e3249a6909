package tideline.query.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Blocks;
import tideline.store.RocksStore;
import tideline.store.View;

class IndexDefinitionTest {
    @Test
    void aDefinitionIsFoundBehindAnyNumberOfDroppedOnes(@TempDir Path dir) {
        var lineage = new Lineage();
        lineage.add(new Clock(1, "depot", List.of()));
        List<Edit> edits = IntStream.rangeClosed(0, 10_000)
                .mapToObj(i -> i < 10_000
                        ? new Edit(Op.DELETE, Merge.LATEST, IndexDefinition.keyOf("a", "i" + i), List.of(), List.of())
                        : IndexDefinition.toEdit(
                                IndexDefinition.keyOf("c", "kept"), "{\"fields\":[\"a\"]}".getBytes(UTF_8)))
                .toList();
        try (var store = RocksStore.open(dir, lineage)) {
            List<Write> writes = store.prepare(edits, "depot", new Tag(1, 1), 1);
            store.apply(Blocks.encode(writes, lineage));
            try (View view = store.view()) {
                assertEquals(
                        List.of("kept"),
                        IndexDefinition.readAll(view).stream()
                                .map(IndexDefinition::name)
                                .toList());
            }
        }
    }
}
