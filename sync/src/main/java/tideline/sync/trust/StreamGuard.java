package tideline.sync.trust;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;

/**
 * Holds a train's stream back at the first write that lacks a signature. An honest train sends such writes too, so the link
 * stays up. The wait ends when a signed map covers the write, or when it has come in a signed parcel or from a depot.
 *
 * <p>That parcel may itself need earlier writes of the same message, so those are logged meanwhile. On the loop.
 */
final class StreamGuard {
    private static final long RECHECK_MILLIS = 100;

    /**
     * @param index of the first block that has unsigned writes
     * @param loggedUpTo those ticks of its clocks that were signed or held when a part of it was last logged
     */
    private record Wait(List<Block> blocks, int index, ClockMap unsigned, ClockMap loggedUpTo, long checkedMillis) {}

    private final Environment env;
    private final WriteCheck check;
    private final SignedMaps signed;
    private final @Nullable String author;
    private @Nullable Wait wait;

    /** @param author the train, if its word will do for its own writes */
    StreamGuard(Environment env, WriteCheck check, SignedMaps signed, @Nullable String author) {
        this.env = env;
        this.check = check;
        this.signed = signed;
        this.author = author;
    }

    /** See {@link tideline.sync.delta.DeltaReceiver.Listener#mayLog}. */
    boolean allows(List<Block> blocks, Consumer<List<Block>> logPart) {
        @SuppressWarnings("ReferenceEquality") // the same message, asked about again
        Wait last = wait != null && wait.blocks() == blocks ? wait : null;
        long nowMillis = env.nowMillis();
        if (last != null && nowMillis - last.checkedMillis() < RECHECK_MILLIS) {
            return false;
        }
        for (int index = last == null ? 0 : last.index(); index < blocks.size(); index++) {
            ClockMap unsigned = unsignedIn(blocks.get(index));
            if (!unsigned.isEmpty()) {
                ClockMap upTo = signedOrHeldOf(unsigned);
                boolean isStill = last != null && last.index() == index && upTo.equals(last.loggedUpTo());
                wait = new Wait(blocks, index, unsigned, upTo, nowMillis);
                if (!isStill) {
                    logBefore(wait, upTo, logPart);
                }
                env.loop().schedule(RECHECK_MILLIS, env::changed);
                return false;
            }
        }
        wait = null;
        return true;
    }

    /** The writes that the stream waits at. None if it is not waiting, or has ended. */
    ClockMap unsigned() {
        return wait != null && env.nowMillis() - wait.checkedMillis() <= 10 * RECHECK_MILLIS
                ? wait.unsigned()
                : ClockMap.EMPTY;
    }

    private ClockMap unsignedIn(Block block) {
        return check.unsignedAmong(block, author, RemovalCheck.removedBy(block));
    }

    private ClockMap signedOrHeldOf(ClockMap unsigned) {
        return ClockMap.of(unsigned.heads().stream()
                .map(Tag::clock)
                .map(clock -> new Tag(
                        clock,
                        Math.max(
                                signed.byAnybody().headTick(clock), env.logged().tickOf(clock))))
                .toList());
    }

    private void logBefore(Wait at, ClockMap upTo, Consumer<List<Block>> logPart) {
        Block block = at.blocks().get(at.index());
        List<Block> part = new ArrayList<>(at.blocks().subList(0, at.index()));
        env.loop()
                .offload(
                        Lane.LIVE,
                        () -> Blocks.before(
                                block,
                                (clock, tick) -> at.unsigned().headTick(clock) > 0 && tick > upTo.headTick(clock)),
                        leading -> {
                            leading.stream()
                                    .takeWhile(each -> unsignedIn(each).isEmpty())
                                    .forEach(part::add);
                            part.removeIf(each -> env.logged().covers(each.ranges()));
                            if (!part.isEmpty()) {
                                logPart.accept(part);
                            }
                        });
    }
}
