package tideline.log.outbox;

import java.util.ArrayList;
import java.util.List;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.log.LogFrame;

/** Codes the journal's next frame. It changes nothing else, so a frame that finds no room is simply dropped. */
final class FrameBuilder {
    private static final int MOST_RECENT_BASES = 16;

    /** A map in the open segment that needs may be coded against. */
    record Base(long offset, ClockMap map) {}

    record Added(long position, Parcel parcel, int bytes) {}

    private final long position;
    private final ByteWriter payload = new ByteWriter(256);
    private final List<Added> added = new ArrayList<>();

    /** The segment's head first, then the recent ones, oldest first. */
    private final List<Base> bases;

    FrameBuilder(long position, List<Base> bases) {
        this.position = position;
        this.bases = new ArrayList<>(bases);
    }

    void add(Parcel parcel) {
        Base base = baseFor(parcel.needs());
        var bytes = new ByteWriter();
        parcel.writeTo(bytes, base.map);
        added.add(new Added(next(), parcel, bytes.size()));
        new Item.Stored(base.offset, bytes.toBytes()).appendTo(payload);
    }

    List<Added> added() {
        return added;
    }

    void show(ClockMap shown, ClockMap before, long highestStamp) {
        new Item.Shown(changes(shown, before), highestStamp).appendTo(payload);
    }

    List<Base> bases() {
        return bases;
    }

    byte[] payload() {
        return payload.toBytes();
    }

    private Base baseFor(ClockMap needs) {
        for (Base base : bases.reversed()) {
            if (MapChanges.areFew(needs, base.map)) {
                return base;
            }
        }
        if (bases.size() > MOST_RECENT_BASES) {
            bases.remove(1);
        }
        bases.add(new Base(Position.offset(next()), needs));
        new Item.Base(changes(needs, bases.getFirst().map)).appendTo(payload);
        return bases.getLast();
    }

    private long next() {
        return position + LogFrame.HEADER_BYTES + payload.size();
    }

    private static byte[] changes(ClockMap map, ClockMap base) {
        var out = new ByteWriter();
        MapChanges.write(map, base, out);
        return out.toBytes();
    }
}
