package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.Lineage;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Takes the clocks that a peer's blocks open into the lineage. If a thief has had them defined otherwise here, refusing
 * the block would part the two replicas for good. So it is logged with this replica's definitions. On the commit lane.
 */
public final class Openings {
    private Openings() {}

    /** For a block of which nothing is held, and whose own definitions leave no hole. Changes nothing yet. */
    static List<Block> fit(Block block, Lineage lineage) {
        List<Clock> theirs = block.ranges().openings();
        List<Clock> own = new ArrayList<>(lineage.fitted(theirs));
        for (int i = 0; i < own.size(); i++) {
            // It was planted with no write, and its parents may never come.
            own.set(i, own.get(i).hasParentsBeyond(theirs.get(i)) ? own.get(i).withoutParents() : own.get(i));
        }
        return own.equals(theirs) ? List.of(block) : Blocks.withOpenings(block, own);
    }

    /** For a start, which has nothing else to check. */
    public static List<Block> fitAndLearn(Block block, Lineage lineage) {
        List<Block> fitted = fit(block, lineage);
        fitted.forEach(part -> learn(part, lineage));
        return fitted;
    }

    static void learn(Block fitted, Lineage lineage) {
        for (Clock opening : fitted.ranges().openings()) {
            if (opening.parents().isEmpty() && opening.writer().equals(lineage.writerOf(opening.id()))) {
                lineage.disown(opening.id());
            }
            lineage.add(opening);
        }
    }

    /** Does the same for the planted clocks that a snapshot has run into. From the loop, while no install is under way. */
    public static void settleDoubts(Environment env) {
        List<Long> doubted = env.lineage().takeDoubted();
        if (!doubted.isEmpty()) {
            env.loop().offload(Lane.COMMIT, () -> disownUnlessHeld(doubted, env), _ -> {});
        }
    }

    private static boolean disownUnlessHeld(List<Long> clocks, Environment env) {
        CausalContext held = env.causalContext(env.newest());
        held.add(env.store().applied());
        clocks.stream()
                .filter(clock ->
                        !held.covers(clock, 1) && clock != env.runningClock().id())
                .forEach(env.lineage()::disown);
        return true;
    }
}
