package tideline.sync.parcel;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Blocks;
import tideline.testkit.MemoryDisk;

class ParcelPackerTest {
    private static final long CLOCK = 7;

    private final Lineage lineage = new Lineage();

    /** A stream brings that about when a write settles between two messages of one commit. */
    @Test
    void aParcelThatNeedsLaterTicksOfItsOwnClockIsNotJoinedAcrossThem() {
        var outbox = Outbox.open(new MemoryDisk(), lineage, 1 << 16);
        outbox.keep(List.of(parcelOf(5, 10), parcelOf(11, 10)));
        var wanted = new TickSet();
        wanted.add(CLOCK, 5, 5);
        wanted.add(CLOCK, 11, 11);

        var packed = new ParcelPacker(wanted, ClockMap.EMPTY, 1 << 20, _ -> true, UnaryOperator.identity())
                .pack(outbox, 0, 1 << 20, _ -> false);

        assertEquals(wanted, packed.writes());
        assertEquals(2, packed.parcels().size());
    }

    @Test
    void aClockIsNotJoinedToItsParentIfThatWasParkedAfterIt() {
        var parent = new Tag(CLOCK, 1);
        var child = new Tag(CLOCK + 1, 1);
        lineage.add(new Clock(CLOCK, "train", List.of()));
        lineage.add(new Clock(child.clock(), "train", List.of(parent)));
        var outbox = Outbox.open(new MemoryDisk(), lineage, 1 << 16);
        outbox.keep(List.of(parcelOf(child, ClockMap.of(List.of(parent))), parcelOf(parent, ClockMap.EMPTY)));
        var wanted = new TickSet();
        List.of(parent, child).forEach(tag -> wanted.add(tag.clock(), 1, 1));

        var packed = new ParcelPacker(wanted, ClockMap.EMPTY, 1 << 20, _ -> true, UnaryOperator.identity())
                .pack(outbox, 0, 1 << 20, _ -> false);

        assertEquals(wanted, packed.writes());
        assertEquals(2, packed.parcels().size());
    }

    private Parcel parcelOf(long tick, long neededTick) {
        return parcelOf(new Tag(CLOCK, tick), ClockMap.of(List.of(new Tag(CLOCK, neededTick))));
    }

    private Parcel parcelOf(Tag tag, ClockMap needs) {
        var write = new Write(
                tag, tag.tick(), Op.PUT, Merge.KEEP, new Key("notes", "1"), List.of(Field.of("n", "1")), List.of());
        return Parcel.of(needs, Blocks.encode(List.of(write), lineage));
    }
}
