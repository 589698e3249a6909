package tideline.sync.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.Verdict;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.block.Block;
import tideline.record.block.Blocks;

/** What the largest value of a field does, in a message from a thief or in an honest one that follows from it. */
class ExtremeFieldsTest {
    @ParameterizedTest
    @ValueSource(longs = {(1L << 60) + 1, Long.MAX_VALUE, Long.MIN_VALUE})
    void aCountOfForgedWritesEndsNoHonestLink(long writes) {
        var reply = new Message.VerdictReply(1, new Verdict(Verdict.Kind.BELOW_CUTOFF, writes), writes, 0, false);
        assertTrue(((Message.VerdictReply) sent(reply)).verdict().missingWrites() > 0);
    }

    @Test
    void theMapsThatAThiefHasLeftAtSeveralDepotsCanBeSentAsOne() {
        ClockMap union = ClockMap.of(LongStream.range(0, 450_000)
                .mapToObj(clock -> new Tag(clock, ByteReader.MAX_TICK))
                .toList());
        var announcement = new Message.MapAnnouncement(union, false, true, false);
        assertEquals(announcement, sent(announcement));
    }

    @Test
    void onlyBlocksAndChunksMayFillAFrame() {
        assertThrows(MalformedException.class, () -> sent(new Message.Refusal("a".repeat(9 << 20))));
        assertInstanceOf(Message.Chunk.class, sent(new Message.Chunk(1, 1, new byte[9 << 20])));
    }

    @Test
    void blocksOfClocksWhoseIdsPackToNothingAreMadeSmallEnoughToBeTaken() {
        List<Write> writes = LongStream.range(0, 5_000)
                .mapToObj(clock -> new Write(
                        new Tag(clock, 2), 1, Op.DELETE, Merge.LATEST, new Key("a", "b"), List.of(), List.of()))
                .toList();
        for (Block block : Blocks.encode(writes, new Lineage())) {
            assertTrue(Block.parseFromPeer(block.bytes()).ranges().size() < block.bytes().length);
        }
    }

    private static Message sent(Message message) {
        var frame = new ByteWriter();
        Stream.of(new Codec().encode(message)).forEach(frame::raw);
        return new Codec().decode(frame.toBytes());
    }
}
