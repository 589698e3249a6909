package tideline.sync.commit;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.host.Environment;

/**
 * A replica that has the shorter of a fork's two sets goes on to log the rest of the longer. This knows where that may have
 * happened here. It is kept in the outbox's root, changed on the loop, and read anywhere.
 */
public record SetEnds(Environment env) {
    private static final String KEY = "set-ends";
    private static final int MOST_CLOCKS = 64;

    /** The set that some link brought here may end with this write. */
    public void note(Tag last) {
        stage(read(), last);
    }

    /** Likewise, in place of any later end of that clock. */
    public void lowerTo(Tag last) {
        stage(read().where(end -> end.clock() != last.clock()), last);
    }

    private void stage(ClockMap others, Tag last) {
        ClockMap ends = others.union(ClockMap.of(List.of(last)));
        if (ends.size() <= MOST_CLOCKS) {
            var out = new ByteWriter();
            ends.writeTo(out);
            env.outbox().root().stage(KEY, out.toBytes());
        }
    }

    /** Where this replica's set ends, as far as it knows, given some ticks of that set. */
    public long endTick(TickSpan some) {
        long madeTick = new MadeWrites(env).madeTick(some.clock());
        long endTick = read().headTick(some.clock());
        return madeTick > some.afterTick() ? madeTick : endTick >= some.lastTick() ? endTick : Long.MAX_VALUE;
    }

    void clear() {
        env.outbox().root().stage(KEY, null);
    }

    private ClockMap read() {
        return env.outbox().root().get(KEY) instanceof byte[] bytes
                ? ClockMap.readFrom(new ByteReader(bytes))
                : ClockMap.EMPTY;
    }
}
