package tideline.log.outbox;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.DiskFullException;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.testkit.MemoryDisk;
import tideline.testkit.PowerCut;

class OutboxCrashTest {
    @Test
    void noMixOfPowerCutsKillsFailedSyncsAndFullDisksLosesWhatWasSaved() {
        for (long seed = 0; seed < 600; seed++) {
            try {
                new Run(seed).run();
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError("seed " + seed, failure);
            }
        }
    }

    private static final class Run {
        private final MemoryDisk disk = new MemoryDisk();
        private final Random random;
        private final MadeUpParcels fleet;
        private final List<Parcel> offered = new ArrayList<>();
        private final List<Parcel> saved = new ArrayList<>();
        private ClockMap shown = ClockMap.EMPTY;
        private long counter;

        Run(long seed) {
            random = new Random(seed);
            fleet = new MadeUpParcels(seed, 12);
            // A power cut may destroy all of a sector that is being written, earlier frames included.
            disk.sectorBytes(seed % 4 == 0 ? 1 : 128 << seed % 4);
        }

        void run() {
            for (int life = 0; life < 12; life++) {
                disk.failAfter(random.nextInt(200));
                try {
                    live();
                } catch (PowerCut | UncheckedIOException _) {
                    // It ends this life.
                }
                if (random.nextBoolean()) {
                    disk.crash(random);
                } else {
                    disk.disarm();
                }
            }
        }

        private void live() {
            Outbox outbox = Outbox.open(disk, fleet.lineage, 1024);
            List<Parcel> found = OutboxTest.parcelsIn(outbox);
            assertEquals(List.of(), outbox.losses());
            assertTrue(saved.equals(found.stream().filter(saved::contains).toList()), "a saved parcel is lost");
            assertTrue(offered.containsAll(found));
            assertTrue(new CausalContext(fleet.lineage, outbox.shown()).covers(shown));
            assertTrue((outbox.root().get("n") instanceof byte[] n ? new ByteReader(n).varLong() : 0) >= counter);
            for (int step = 0; step < 40; step++) {
                try {
                    step(outbox);
                } catch (DiskFullException _) {
                    disk.capacity(random.nextBoolean() ? Long.MAX_VALUE : disk.usedBytes());
                }
            }
        }

        private void step(Outbox outbox) {
            switch (random.nextInt(40)) {
                case 0 -> disk.failNextSync();
                case 1, 2 -> disk.capacity(disk.usedBytes() + random.nextInt(3000));
                case 3, 4 -> outbox.repair();
                case 5, 6, 7 -> {
                    outbox.root().put("n", new ByteWriter().varLong(counter + 1).toBytes());
                    counter++;
                }
                case 8, 9 -> {
                    List<Parcel> safe = saved.subList(0, random.nextInt(saved.size() + 1));
                    ClockMap map = safe.stream().map(Parcel::lastTags).reduce(ClockMap.EMPTY, ClockMap::union);
                    safe.clear();
                    outbox.release(map);
                }
                default -> {
                    List<Parcel> parcels = List.of(fleet.next(1), fleet.next(1 + random.nextInt(20)));
                    offered.addAll(parcels);
                    outbox.prepare(parcels, fleet.made(), 0).save();
                    saved.addAll(parcels);
                    shown = fleet.made();
                }
            }
        }
    }
}
