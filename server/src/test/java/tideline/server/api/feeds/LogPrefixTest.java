package tideline.server.api.feeds;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tideline.clock.CausalContext;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.log.Log;
import tideline.log.LogLimits;
import tideline.log.LogRead;
import tideline.log.Retention;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.testkit.MemoryDisk;

class LogPrefixTest {
    private static final String OWN = "train-1";
    private static final Clock OWN_CLOCK = new Clock(1, OWN, List.of());
    private static final Clock DEPOTS_CLOCK = new Clock(2, "depot-1", List.of());

    @Test
    void anotherWriteUnderAnOwnTagShowsThoughAPeersWritesFollow() {
        var before =
                new History(OWN_CLOCK, DEPOTS_CLOCK).log(write(1, 1, "lost")).log(write(2, 1, "same"));
        var after = new History(OWN_CLOCK, DEPOTS_CLOCK).log(write(1, 1, "new")).log(write(2, 1, "same"));

        assertNotEquals(before.at(2).fingerprint(), after.at(2).fingerprint());
    }

    @Test
    void anotherOrderOfArrivalChangesTheFingerprintUntilBothLogsHaveTheSameWrites() {
        var before = new History(OWN_CLOCK, DEPOTS_CLOCK).log(write(1, 1, "a"), write(2, 1, "b"));
        var after = new History(OWN_CLOCK, DEPOTS_CLOCK).log(write(2, 1, "b")).log(write(1, 1, "a"));

        assertNotEquals(before.at(1).fingerprint(), after.at(1).fingerprint());
        assertEquals(before.at(2).fingerprint(), after.at(2).fingerprint());
    }

    @Test
    void aFollowerGivesWhatALaterReaderFindsThroughRestartsForksAndRepacking() {
        History history = randomHistory();
        LogPrefix follower = history.at(0);
        List<Long> given = new ArrayList<>(List.of(follower.fingerprint()));
        history.follow(follower, () -> given.add(follower.fingerprint()));

        while (history.log.repack(1_000)) {}

        for (int position = 0; position < given.size(); position++) {
            assertEquals(given.get(position), history.at(position).fingerprint(), "at " + position);
        }
    }

    @Test
    void aFollowerLeavesOutAnOwnWriteOnceItIsCut() {
        var history = new History(OWN_CLOCK, DEPOTS_CLOCK).log(write(1, 1, "own"), write(2, 1, "other"));
        LogPrefix follower = history.at(2);
        history.log.maintain(1_000_000);
        history.log.truncate(1_000_000, new Retention(_ -> true, _ -> true, Long.MAX_VALUE, false));
        assertTrue(history.at(2).lacksAnOwnHead());

        follower.forgetUpTo(history.log.extent().oldest());

        assertEquals(history.at(2).fingerprint(), follower.fingerprint());
    }

    @Test
    void anOwnWriteThatIsCutWhileASubscriberIsAwayIsTakenOnTrustOnlyIfAPeerHadIt() {
        var history = new History(OWN_CLOCK, DEPOTS_CLOCK).log(write(1, 1, "own"), write(2, 1, "other"));
        LogPrefix follower = history.at(2);
        long whileUnsent = follower.fingerprint();
        follower.noteConfirmed(ClockMap.of(List.of(new Tag(1, 1))));
        long onceConfirmed = follower.fingerprint();
        assertTrue(history.at(2).matches(whileUnsent) && history.at(2).matches(onceConfirmed));
        var reverted = new History(OWN_CLOCK, DEPOTS_CLOCK).log(write(1, 1, "new"), write(2, 1, "other"));
        assertFalse(reverted.at(2).matches(onceConfirmed));

        history.log.maintain(1_000_000);
        history.log.truncate(1_000_000, new Retention(_ -> true, _ -> true, Long.MAX_VALUE, false));

        assertTrue(history.at(2).matches(onceConfirmed));
        assertFalse(history.at(2).matches(whileUnsent));
    }

    /** Two writers, whose new clocks start from any tick of any earlier one, and whose old ones go on. */
    private static History randomHistory() {
        var random = new Random(1);
        var history = new History(OWN_CLOCK, DEPOTS_CLOCK).log(write(1, 1, "a"), write(2, 1, "b"));
        List<Tag> last = new ArrayList<>(List.of(new Tag(1, 1), new Tag(2, 1)));
        for (int commit = 0; commit < 100; commit++) {
            List<Write> writes = new ArrayList<>();
            for (int count = 1 + random.nextInt(5); count > 0; count--) {
                int index = Math.max(0, last.size() - 1 - random.nextInt(6));
                Tag tag = last.get(index);
                if (random.nextInt(6) == 0) {
                    Tag parent = new Tag(tag.clock(), Math.max(1, tag.tick() - random.nextInt(2)));
                    String writer = history.lineage.require(tag.clock()).writer();
                    history.lineage.add(new Clock(last.size() + 1, writer, List.of(parent)));
                    index = last.size();
                    last.add(new Tag(index + 1, 1));
                } else {
                    last.set(index, new Tag(tag.clock(), tag.tick() + 1));
                }
                writes.add(write(last.get(index).clock(), last.get(index).tick(), "n" + random.nextInt()));
            }
            history.log(writes.toArray(Write[]::new));
        }
        return history;
    }

    private static Write write(long clock, long tick, String id) {
        List<Field> fields = List.of(Field.of("n", "1.50"), Field.of("a", "\"" + id + "\""));
        return new Write(new Tag(clock, tick), 1, Op.PUT, Merge.LATEST, new Key("c", id), fields, List.of());
    }

    private static final class History {
        final Lineage lineage = new Lineage();
        final Log log = Log.open(new MemoryDisk(), lineage, new LogLimits(1_000, Long.MAX_VALUE, 2_000));

        History(Clock... clocks) {
            List.of(clocks).forEach(lineage::add);
        }

        History log(Write... writes) {
            log.append(Blocks.encode(List.of(writes), lineage), 1);
            return this;
        }

        LogPrefix at(long position) {
            return LogPrefix.before(log, lineage, OWN, position);
        }

        void follow(LogPrefix prefix, Runnable afterEach) {
            var nothing = new CausalContext(lineage, ClockMap.EMPTY);
            var all = (LogRead.Found) log.read(0, Long.MAX_VALUE, nothing, Integer.MAX_VALUE);
            for (Block block : all.blocks()) {
                for (Write write : block.writes()) {
                    prefix.add(write, block);
                    afterEach.run();
                }
            }
        }
    }
}
