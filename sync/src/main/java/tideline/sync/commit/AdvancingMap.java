package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.ClockMap;
import tideline.record.block.Block;

/** The map that the log will have after some more blocks. Few commits need it, so each block is taken in only when asked. */
final class AdvancingMap {
    private final List<Block> pending;
    private ClockMap map;

    AdvancingMap(ClockMap map, List<Block> blocks) {
        this.map = map;
        pending = new ArrayList<>(blocks);
    }

    void add(Block block) {
        pending.add(block);
    }

    ClockMap get() {
        for (Block block : pending) {
            map = map.advance(block.ranges());
        }
        pending.clear();
        return map;
    }
}
