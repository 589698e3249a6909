package tideline.files.search;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.files.host.FileEnvironment;
import tideline.log.LogRead;
import tideline.record.Key;
import tideline.record.block.Block;
import tideline.record.block.DecodedBlock;
import tideline.sync.host.Lane;

/** Reads the log for values that name files, which finds even those that have since been removed. On the loop. */
public record LogSearch(FileEnvironment env) {
    private record Step(List<Mention> found, long next) {}

    /**
     * Reads the writes that follow a map, up to at least those that are readable now.
     *
     * @param then is given the map to go on from, or nothing if the log cannot supply some of those writes
     */
    public void readAfter(ClockMap searched, Consumer<Mention> each, Consumer<Optional<ClockMap>> then) {
        ClockMap target = env.replica().readable();
        CausalContext skipped = env.causalContext(searched);
        if (target.equals(searched)) {
            then.accept(Optional.of(target));
        } else if (reachesBackTo(skipped) && env.causalContext(target).covers(searched)) {
            step(
                    env.log().find(skipped),
                    env.log().extent().end(),
                    skipped,
                    each,
                    isRead -> then.accept(Optional.of(target).filter(_ -> isRead)));
        } else {
            then.accept(Optional.empty());
        }
    }

    /** A scoped train's log cannot serve a peer, but it has every write to that train's own records. */
    private boolean reachesBackTo(CausalContext searched) {
        return env.isDepot()
                ? env.log().canServe(searched)
                : searched.covers(env.log().extent().oldest());
    }

    private void step(long position, long end, CausalContext skipped, Consumer<Mention> each, Consumer<Boolean> then) {
        if (position >= end) {
            then.accept(true);
            return;
        }
        env.replica()
                .offloadRetryable(
                        Lane.BULK, "looking for references to files", () -> read(position, end, skipped), result -> {
                            if (result.flatMap(step -> step).orElse(null) instanceof Step(var found, long next)) {
                                found.forEach(each);
                                step(next, end, skipped, each, then);
                            } else {
                                then.accept(false);
                            }
                        });
    }

    private Optional<Step> read(long position, long end, CausalContext skipped) {
        if (!(env.log().read(position, end, skipped, env.tuning().readBytes())
                instanceof LogRead.Found(var blocks, long next))) {
            return Optional.empty();
        }
        List<Mention> found = new ArrayList<>();
        blocks.stream().map(Block::decoded).forEach(block -> collect(block, skipped, found));
        return Optional.of(new Step(found, next));
    }

    private static void collect(DecodedBlock block, CausalContext skipped, List<Mention> found) {
        for (int row = 0; row < block.size(); row++) {
            Key key = null;
            for (int field = 0; field < block.shape(row).names().size(); field++) {
                int offset = block.valueOffset(row, field);
                int length = block.valueLength(row, field);
                if (Mention.mayBeIn(block.text(), offset, length)
                        && !skipped.covers(block.clock(row), block.tick(row))) {
                    key = key == null ? block.write(row).key() : key;
                    Mention.collect(key, block.text(), offset, length, found);
                }
            }
        }
    }
}
