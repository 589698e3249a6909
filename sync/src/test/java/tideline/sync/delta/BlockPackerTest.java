package tideline.sync.delta;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.wire.Message;

class BlockPackerTest {
    @Test
    void blocksThatMustBeCutGoAFewAtATimeHoweverSmallTheyAreInTheLog() {
        Lineage lineage = new Lineage();
        lineage.add(new Clock(1, "held", List.of()));
        lineage.add(new Clock(2, "missing", List.of()));
        String text = '"' + "ab ".repeat(300_000) + '"';
        List<Block> stored = new ArrayList<>();
        for (int tick = 1; tick <= 50; tick++) {
            stored.addAll(Blocks.encode(List.of(put(new Tag(1, tick), "0"), put(new Tag(2, tick), text)), lineage));
        }
        var held = new CausalContext(lineage, ClockMap.of(List.of(new Tag(1, 50))));

        int fitting = BlockPacker.countFitting(BlockPacker.Needed.among(stored, held));

        assertTrue(fitting > 0 && (long) fitting * text.length() < Message.MAX_FRAME_BYTES, fitting + " blocks");
    }

    private static Write put(Tag tag, String json) {
        return new Write(tag, 1, Op.PUT, Merge.LATEST, new Key("notes", "a"), List.of(Field.of("a", json)), List.of());
    }
}
