package tideline.record.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.Checksums;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.block.Blocks;
import tideline.record.block.DecodedBlock;
import tideline.record.block.Dictionary;
import tideline.record.block.RandomWrites;
import tideline.record.range.RangeSet;

/** Damage is caught by a hash. Bytes that have been given a matching hash are refused, or hold only legal writes. */
class HostileRunTest {
    private static final Run SPECIMEN = runOf(1, 50);

    @FuzzTest(maxDuration = "5m")
    void anyBytesAreRefusedOrAreASoundSection(byte[] section) {
        assertRefusedOrSound(() -> withFirstSection(SPECIMEN, section == null ? new byte[0] : section));
    }

    @Test
    void aFlippedBitFailsAHashOrAChecksum() {
        var random = new Random(1);
        for (int attempt = 0; attempt < 200; attempt++) {
            var run = new Run(
                    SPECIMEN.head(), SPECIMEN.dictionary(), section -> flip(SPECIMEN.sectionBytes(section), random));
            byte[] head = flip(SPECIMEN.head().toBytes(ClockMap.EMPTY), random);

            assertThrows(MalformedException.class, () -> run.rows(0));
            assertThrows(MalformedException.class, () -> run.slice(RangeSet.ALL, run.dictionary()));
            assertThrows(MalformedException.class, () -> RunHead.parse(head, ClockMap.EMPTY));
        }
    }

    @Test
    void damageWithAMatchingHashIsRefusedOrLeavesLegalWrites() {
        long seed = new Random().nextLong();
        var random = new Random(seed);
        for (int specimen = 0; specimen < 100; specimen++) {
            Run run = runOf(random.nextLong(), random.nextInt(1, 300));
            for (int attempt = 0; attempt < 60; attempt++) {
                try {
                    assertRefusedOrSound(() -> withFirstSection(run, flip(run.sectionBytes(0), random)));
                    assertRefusedOrSound(() -> withHead(run, flip(run.head().toBytes(ClockMap.EMPTY), random)));
                    assertRefusedOrSound(() -> withDictionary(
                            run, new Dictionary(flip(run.dictionary().bytes(), random))));
                } catch (RuntimeException | AssertionError e) {
                    throw new AssertionError("seed " + seed, e);
                }
            }
        }
    }

    private static void assertRefusedOrSound(Supplier<Run> damaged) {
        List<Write> writes;
        try {
            writes = RunTest.writesOf(damaged.get());
        } catch (MalformedException _) {
            return;
        }
        List<Key> keys = writes.stream().map(Write::key).toList();
        assertEquals(keys.stream().sorted(Key.ORDER).toList(), keys);
        // A block takes only legal writes.
        var lineage = new Lineage();
        lineage.add(new Clock(1, "w", List.of()));
        List<Write> renumbered = IntStream.range(0, writes.size())
                .mapToObj(i -> writes.get(i).withTag(new Tag(1, i + 1)))
                .toList();
        assertEquals(writes.size(), Blocks.writeCount(Blocks.encode(renumbered, lineage)));
    }

    private static Run runOf(long seed, int writes) {
        List<DecodedBlock> blocks = RunTest.next(new RandomWrites(seed), writes);
        return Runs.sort(ClockMap.EMPTY, blocks, Dictionary.EMPTY.renewedFor(blocks));
    }

    private static Run withFirstSection(Run run, byte[] bytes) {
        SectionHead was = run.head().sections().getFirst();
        var section = new SectionHead(
                was.first(), was.last(), was.writes(), was.rawBytes(), bytes.length, SectionHead.hashOf(bytes));
        return new Run(
                new RunHead(run.head().stretch(), run.dictionary().hash(), List.of(section)),
                run.dictionary(),
                _ -> bytes);
    }

    private static Run withHead(Run run, byte[] bytes) {
        int end = bytes.length - Integer.BYTES;
        byte[] checked = new ByteWriter()
                .raw(bytes, 0, end)
                .fixedInt(Checksums.of(bytes, 0, end))
                .toBytes();
        return new Run(RunHead.parse(checked, ClockMap.EMPTY), run.dictionary(), run::sectionBytes);
    }

    private static Run withDictionary(Run run, Dictionary dictionary) {
        return new Run(
                new RunHead(run.head().stretch(), dictionary.hash(), run.head().sections()),
                dictionary,
                run::sectionBytes);
    }

    private static byte[] flip(byte[] bytes, Random random) {
        byte[] damaged = bytes.clone();
        damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(8));
        return damaged;
    }
}
