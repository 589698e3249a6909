package tideline.server.api.records;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.UncheckedIOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tideline.base.disk.DiskFullException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.outbox.Outbox;
import tideline.log.outbox.Parcel;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Blocks;
import tideline.server.http.Problem;
import tideline.sync.commit.IdempotencyRecord;
import tideline.testkit.MemoryDisk;

class EarlierAttemptsTest {
    private static final int SEGMENT_BYTES = 1 << 20;
    private static final Clock CLOCK = new Clock(Clock.idFor("train-1", 77), "train-1", List.of());

    private final Lineage lineage = new Lineage();
    private final MemoryDisk disk = new MemoryDisk();

    @Test
    void aRetryIsRefusedWhileAPowerCutCouldStillTakeItsParcel() {
        lineage.add(CLOCK);
        Outbox failing = Outbox.open(disk, lineage, SEGMENT_BYTES);
        failing.keep(parcelOf(1));
        Outbox.Prepared prepared = failing.prepare(parcelOf(2), ClockMap.EMPTY, 0);
        disk.failNextSync();
        assertThrows(UncheckedIOException.class, prepared::save);

        disk.lackRoomFor(_ -> true);
        Outbox outbox = Outbox.open(disk, lineage, SEGMENT_BYTES);
        assertThrows(DiskFullException.class, outbox::secureLastChange);
        List<Tag> tags = List.of(new Tag(CLOCK.id(), 2));
        assertEquals(tags, outbox.lastTags().heads());
        var attempts = new EarlierAttempts(lineage, outbox);
        List<IdempotencyRecord> idempotencyRecords = List.of(IdempotencyRecord.of("k", tags));

        Problem refusal =
                assertThrows(Problem.class, () -> attempts.savedAmong(idempotencyRecords, ClockMap.EMPTY, false));
        assertEquals(503, refusal.status());

        disk.lackRoomFor(_ -> false);
        outbox.repair();
        assertEquals(
                tags,
                attempts.savedAmong(idempotencyRecords, ClockMap.EMPTY, false).tags());
    }

    private List<Parcel> parcelOf(long tick) {
        var write =
                new Write(new Tag(CLOCK.id(), tick), tick, Op.PUT, Merge.KEEP, new Key("c", "1"), List.of(), List.of());
        return List.of(Parcel.of(ClockMap.EMPTY, Blocks.encode(List.of(write), lineage)));
    }
}
