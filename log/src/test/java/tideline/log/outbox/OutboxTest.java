package tideline.log.outbox;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tideline.base.disk.DiskFullException;
import tideline.clock.ClockMap;
import tideline.testkit.MemoryDisk;

class OutboxTest {
    private static final int SEGMENT_BYTES = 2048;

    private final MemoryDisk disk = new MemoryDisk();
    private final MadeUpParcels fleet = new MadeUpParcels(1, 30);
    private final Outbox outbox = open(disk);

    @Test
    void parcelsComeBackInOrderFromAnyPositionAfterARestart() {
        List<Outbox.Entry> heard = new ArrayList<>();
        outbox.listen(heard::add);
        List<Parcel> kept = save(60);

        Outbox reopened = open(disk);
        assertEquals(kept, parcelsIn(reopened));
        assertEquals(fleet.made(), reopened.shown());
        assertEquals(kept.getLast().highestStamp(), reopened.highestStamp());
        for (Outbox.Entry entry : heard) {
            assertEquals(List.of(entry), reopened.read(entry.position(), 1).entries());
        }
    }

    @Test
    void aSearchForLateWritesStartsNearThemAndMissesNone() {
        List<Parcel> kept = save(200);

        for (Parcel parcel : kept) {
            long from = outbox.firstPositionOf(parcel.writes());
            List<Parcel> rest = outbox.read(from, Integer.MAX_VALUE).entries().stream()
                    .map(Outbox.Entry::parcel)
                    .toList();
            assertTrue(rest.contains(parcel));
            assertTrue(rest.indexOf(parcel) < kept.size() / 4);
        }
    }

    @Test
    void aParkedParcelKeepsOnlyItsOwnSegment() {
        Parcel parked = new MadeUpParcels(2, 1).next(1000);
        outbox.keep(List.of(parked));
        save(200);
        long fullBytes = disk.usedBytes();

        outbox.release(fleet.made());

        assertEquals(List.of(parked), parcelsIn(open(disk)));
        assertEquals(fleet.made(), open(disk).shown());
        assertTrue(disk.usedBytes() < fullBytes / 3);
    }

    @Test
    void discardedParcelsStayGoneAndLaterOnesWithTheirTicksCount() {
        List<Parcel> kept = save(20);
        Parcel dropped = kept.remove(17);

        outbox.discard(entry -> entry.parcel().equals(dropped));
        assertEquals(kept, parcelsIn(open(disk)));

        outbox.keep(List.of(dropped));
        kept.add(dropped);
        assertEquals(kept, parcelsIn(open(disk)));
    }

    @Test
    void aParcelWhoseFsyncFailedIsSecuredAtTheNextStartEvenOnAFullDisk() {
        List<Parcel> kept = save(1);
        kept.add(fleet.next(1));
        Outbox.Prepared prepared = outbox.prepare(List.of(kept.getLast()), ClockMap.EMPTY, 0);
        disk.failNextSync();
        assertThrows(UncheckedIOException.class, prepared::save);
        disk.capacity(disk.usedBytes());
        Outbox reopened = open(disk);
        assertEquals(kept, parcelsIn(reopened));
        assertEquals(kept.subList(0, 1), parcelsIn(open(disk.durableCopy())));

        reopened.secureLastChange();

        assertEquals(kept, parcelsIn(open(disk.durableCopy())));
    }

    @Test
    void theShownMapNeverFalls() {
        ClockMap early = fleet.next(40).lastTags();
        save(3);

        outbox.show(early, 1);

        assertEquals(fleet.made(), open(disk).shown());
    }

    @Test
    void theShownMapIsLoweredOnRequest() {
        ClockMap early = fleet.next(40).lastTags();
        save(3);

        outbox.lowerShown(early);

        assertEquals(early, open(disk).shown());
    }

    @Test
    void anyOneFlippedBitIsRepairedFromTheOtherCopy() {
        outbox.root().put("roster", new byte[] {7});
        List<Parcel> kept = save(8);
        for (String file : disk.list()) {
            for (int offset = 0; offset < Math.min(disk.sizeOf(file), 2 * SEGMENT_BYTES); offset += 7) {
                MemoryDisk damaged = disk.copy();
                damaged.flipBit(file, offset);
                Outbox reopened = open(damaged);
                assertEquals(kept, parcelsIn(reopened));
                reopened.repair();

                // The repaired copy must now do alone.
                damaged.delete(file.replaceAll(".$", file.endsWith("a") ? "b" : "a"));
                Outbox alone = open(damaged);
                assertEquals(kept, parcelsIn(alone), file + " at " + offset);
                assertEquals(fleet.made(), alone.shown());
                assertArrayEquals(new byte[] {7}, alone.root().get("roster"));
                assertEquals(List.of(), alone.losses());
            }
        }
    }

    @Test
    void aRunningOutboxFindsRotAndRefusedSectorsAndRepairsThem() {
        List<Parcel> kept = save(30);
        disk.flipBit("000000000001.b", 100);
        disk.refuseReadsAt("000000000002.a", 100);
        disk.flipBit("root.b", 22);

        assertEquals(kept, parcelsIn(outbox));
        outbox.checkNext();
        assertEquals(Set.of("root", "000000000001", "000000000002"), Set.copyOf(outbox.unrepaired()));

        outbox.repair();
        assertEquals(List.of(), open(disk).unrepaired());
    }

    @Test
    void whatTheDiskRefusesInBothCopiesStopsAStartAndIsThereWhenItAnswers() {
        List<Parcel> kept = save(30);
        for (String first :
                disk.list().stream().filter(name -> name.endsWith(".a")).toList()) {
            disk.refuseReadsAt(first, 0);
            assertEquals(kept, parcelsIn(open(disk)), "one copy is enough");
            disk.refuseReadsAt(first.replace(".a", ".b"), 0);

            assertThrows(OutboxUnreadableException.class, () -> open(disk), first);

            disk.stopRefusingReads();
            assertEquals(kept, parcelsIn(open(disk)));
        }
    }

    @Test
    void norDoesARunningOutboxRepairItAway() {
        List<Parcel> kept = save(30);
        disk.refuseReadsAt("000000000001.a", 0);
        disk.flipBit("000000000001.b", 100);
        parcelsIn(outbox);
        outbox.checkNext();
        outbox.repair();

        disk.stopRefusingReads();

        assertEquals(kept, parcelsIn(open(disk)));
    }

    @Test
    void aLossInBothCopiesIsReportedAndCostsNoOtherSegment() {
        List<Parcel> kept = save(60);
        Stream.of("000000000002.a", "000000000002.b").forEach(disk::delete);

        Outbox reopened = open(disk);

        assertEquals(List.of("000000000002"), reopened.losses());
        assertEquals(fleet.made(), reopened.shown());
        assertTrue(parcelsIn(reopened).containsAll(List.of(kept.getFirst(), kept.getLast())));
    }

    @Test
    void aRootThatIsLostInBothCopiesIsReportedAndCostsNoParcel() {
        List<Parcel> kept = save(60);
        Stream.of("root.a", "root.b").forEach(file -> disk.flipBit(file, 22));

        Outbox reopened = open(disk);

        assertEquals(List.of("root"), reopened.losses());
        assertFalse(reopened.isNew());
        assertEquals(kept, parcelsIn(reopened));
    }

    @Test
    void aFullDiskRefusesParcelsButOpensSavesTheRootAndReleases() {
        List<Parcel> kept = save(60);
        disk.capacity(disk.usedBytes());
        Outbox full = open(disk);

        assertThrows(DiskFullException.class, () -> full.keep(List.of(fleet.next(2000))));
        full.root().put("target", new byte[3000]);

        assertEquals(kept, parcelsIn(open(disk)));
        assertArrayEquals(new byte[3000], open(disk).root().get("target"));
        full.release(fleet.made());
        full.keep(List.of(fleet.next(10)));
        assertEquals(1, parcelsIn(open(disk)).size());
    }

    @Test
    void aStagedValueIsSavedBeforeAnyLaterWrite() {
        long revision = outbox.root().stage("target/depot-1", new byte[] {1});
        assertFalse(outbox.root().hasSaved(revision));
        assertNull(open(disk).root().get("target/depot-1"));

        save(1);

        assertTrue(outbox.root().hasSaved(revision));
        assertEquals(Set.of("depot-1"), open(disk).root().withPrefix("target/").keySet());
    }

    @Test
    void aCommitInATunnelTakesFewBytesHoweverLargeTheFleet() {
        var large = new MadeUpParcels(3, 2400);
        large.next(20_000);
        Outbox roomy = Outbox.open(disk, large.lineage, 1 << 20);
        roomy.show(large.made(), 0);
        roomy.keep(List.of(large.next(1)));
        long before = roomy.end();

        Parcel parcel = large.next(1);
        roomy.prepare(List.of(parcel), large.made(), parcel.highestStamp()).save();

        assertTrue(roomy.end() - before < parcel.blocks().getFirst().bytes().length + 100);
    }

    @Test
    void parcelsOutliveAChangeOfLanguage() {
        Locale usual = Locale.getDefault(Locale.Category.FORMAT);
        List<Parcel> kept;
        try {
            Locale.setDefault(Locale.Category.FORMAT, Locale.of("ar", "EG"));
            kept = save(60);
        } finally {
            Locale.setDefault(Locale.Category.FORMAT, usual);
        }

        assertTrue(disk.list().contains("000000000001.a"));
        assertEquals(kept, parcelsIn(open(disk)));
    }

    @Test
    void segmentsThatAnEarlierBuildNamedInArabicDigitsAreFound() {
        List<Parcel> kept = save(60);
        disk.rename("000000000001.a", "\u0660".repeat(11) + "\u0661.a");
        disk.rename("000000000001.b", "\u0660".repeat(11) + "\u0661.b");

        assertEquals(kept, parcelsIn(open(disk)));
    }

    @Test
    void aParcelThatIsRefusedBetweenItsTwoCopiesNeverComesBack() {
        List<Parcel> kept = save(2);
        Outbox.Prepared prepared = outbox.prepare(List.of(fleet.next(1)), ClockMap.EMPTY, 0);
        disk.lackRoomFor(name -> name.endsWith(".b"));

        assertThrows(DiskFullException.class, prepared::save);

        assertEquals(kept, parcelsIn(open(disk)));
    }

    @Test
    void aParcelThatCanBeNeitherFinishedNorErasedIsSavedAndItsOtherCopyIsRepaired() {
        List<Parcel> kept = save(2);
        kept.add(fleet.next(1));
        Outbox.Prepared prepared = outbox.prepare(List.of(kept.getLast()), ClockMap.EMPTY, 0);
        int[] writes = {0};
        disk.lackRoomFor(_ -> ++writes[0] > 1);

        prepared.save();

        assertEquals(kept, parcelsIn(open(disk)));
        assertThrows(DiskFullException.class, () -> outbox.keep(List.of(fleet.next(1))));
        disk.lackRoomFor(_ -> false);
        outbox.repair();
        disk.delete("000000000001.a");
        assertEquals(kept, parcelsIn(open(disk)));
    }

    static List<Parcel> parcelsIn(Outbox outbox) {
        List<Parcel> parcels = new ArrayList<>();
        outbox.forEach(entry -> parcels.add(entry.parcel()));
        return parcels;
    }

    private Outbox open(MemoryDisk on) {
        return Outbox.open(on, fleet.lineage, SEGMENT_BYTES);
    }

    private List<Parcel> save(int count) {
        List<Parcel> saved = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Parcel parcel = fleet.next(1 + i % 13);
            outbox.prepare(List.of(parcel), fleet.made(), parcel.highestStamp()).save();
            saved.add(parcel);
        }
        return saved;
    }
}
