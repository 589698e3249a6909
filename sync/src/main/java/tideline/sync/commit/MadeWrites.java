package tideline.sync.commit;

import java.util.ArrayList;
import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.host.Environment;

/**
 * Which writes of this replica's name were made on this disk. The others came from a peer or with a backup, so the fleet has had
 * them already, and only proof of a fork may have them written again.
 *
 * <p>The outbox's root has the last such tag of each clock, oldest first. The root is saved before any write that follows a
 * change. It is changed on the commit lane or at a start, and read anywhere.
 */
public record MadeWrites(Environment env) {
    private static final String KEY = "made";
    private static final long STILL_OPEN = Long.MAX_VALUE;
    private static final int MOST_CLOCKS = 256;

    public void open(long clock, List<Tag> parents) {
        env.lineage().add(new Clock(clock, env.name(), parents));
        List<Tag> lasts = new ArrayList<>(read());
        lasts.add(new Tag(clock, STILL_OPEN));
        stage(lasts);
    }

    /** Any later ticks of the clock will have come from a peer. */
    void close(Tag last) {
        stage(read().stream()
                .map(each -> each.clock() == last.clock() ? last : each)
                .filter(each -> each.tick() > 0)
                .toList());
    }

    /** The last tick of a clock that may have been made here, or 0. */
    public long madeTick(long clock) {
        // A clock stays open until the next commit, though a peer has gone on with it. The log must be read first.
        long loggedTick = env.causalContext(env.newest()).tickOf(clock);
        Tag running = env.runningClock().last();
        return running.clock() == clock && running.tick() < loggedTick
                ? running.tick()
                : ClockMap.of(read()).headTick(clock);
    }

    public ClockMap lastsSoFar() {
        Tag running = env.runningClock().last();
        return ClockMap.of(read().stream()
                .map(last -> last.clock() == running.clock() ? running : last)
                .filter(last -> last.tick() > 0 && last.tick() < STILL_OPEN)
                .toList());
    }

    /**
     * For a start. Forgets the clocks whose writes can no longer be read.
     *
     * @param isRestored whether this is the first start of a backup or a copy, whose original may have sent any of its writes
     */
    void closeAll(boolean isRestored) {

        CausalContext cut = env.causalContext(env.log().extent().oldest());
        ClockMap readable = ClockMap.of(
                        TickSpan.between(cut, env.newest().writtenBy(env.name(), env.lineage()), env).stream()
                                .map(span -> new Tag(span.clock(), span.lastTick()))
                                .toList())
                .union(env.outbox().lastTags());
        // A folder of an earlier release, or one that has lost its outbox, may have made them all.
        List<Tag> made = isRestored
                ? List.of()
                : env.outbox().root().get(KEY) == null
                        ? readable.where(last -> env.outbox().mayBeWrittenBy(env.name(), last.clock()))
                                .heads()
                        : read();
        stage(made.stream()
                .filter(last -> readable.headTick(last.clock()) > 0)
                .map(last -> new Tag(last.clock(), Math.min(last.tick(), readable.headTick(last.clock()))))
                .toList());
    }

    private List<Tag> read() {
        return env.outbox().root().get(KEY) instanceof byte[] bytes
                ? new ByteReader(bytes).list(in -> new Tag(in.fixedLong(), in.varLong()))
                : List.of();
    }

    private void stage(List<Tag> lasts) {
        List<Tag> latest = lasts.subList(Math.max(0, lasts.size() - MOST_CLOCKS), lasts.size());
        var out = new ByteWriter()
                .list(latest, (last, to) -> to.fixedLong(last.clock()).varLong(last.tick()));
        env.outbox().root().stage(KEY, out.toBytes());
    }
}
