package tideline.sync.wire;

import static tideline.sync.wire.WireFields.readMap;
import static tideline.sync.wire.WireFields.readUpTo;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.sync.wire.Message.AbsentDepots;
import tideline.sync.wire.Message.Awaiting;
import tideline.sync.wire.Message.DiskDoubted;
import tideline.sync.wire.Message.Fellows;
import tideline.sync.wire.Message.GapNews;
import tideline.sync.wire.Message.LetOff;
import tideline.sync.wire.Message.MapAtHeartbeat;
import tideline.sync.wire.Message.Overdue;

/** The kinds of {@link GapNews}, which share one letter in the {@link Codec}. */
final class GapCodec {
    private GapCodec() {}

    /** @param base the last map that crossed the link in this direction */
    static void write(GapNews news, ClockMap base, ByteWriter out) {
        switch (news) {
            case MapAtHeartbeat(var map) -> map.writeChanges(base, out.oneByte('h'));
            case Overdue(var map) -> map.writeTo(out.oneByte('o'));
            case AbsentDepots(var names) -> writeNames(names, out.oneByte('a'));
            case Fellows(var names) -> writeNames(names, out.oneByte('f'));
            case Awaiting(var runs) ->
                out.oneByte('w').list(runs, (run, _) -> out.string(run.name()).fixedLong(run.instance()));
            case DiskDoubted(long wallMillis) -> out.oneByte('d').signedLong(wallMillis);
            case LetOff(var run) -> out.oneByte('l').string(run.name()).fixedLong(run.instance());
        }
    }

    static GapNews read(ClockMap base, ByteReader in) {
        return switch (in.oneByte()) {
            case 'h' -> new MapAtHeartbeat(readMap(base, in));
            case 'o' -> new Overdue(WireFields.bounded(ClockMap.readFrom(in)));
            case 'a' -> new AbsentDepots(readUpTo(UpstreamLag.MOST_IN_A_HEARTBEAT, Clock::readWriter, in));
            case 'f' -> new Fellows(readUpTo(Membership.MOST_DEPOTS, Clock::readWriter, in));
            case 'w' -> new Awaiting(readUpTo(Awaiting.MOST_RUNS, GapCodec::readRun, in));
            case 'd' -> new DiskDoubted(in.signedLong());
            case 'l' -> new LetOff(readRun(in));
            default -> throw new MalformedException("unknown kind of news");
        };
    }

    private static void writeNames(List<String> names, ByteWriter out) {
        out.list(names, (name, _) -> out.string(name));
    }

    private static Awaiting.Run readRun(ByteReader in) {
        return new Awaiting.Run(Clock.readWriter(in), in.fixedLong());
    }
}
