package tideline.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import tideline.base.bytes.MalformedException;

class LinkFramesTest {
    @Test
    void framesComeOutAsTheyWentInHoweverTheBytesAreCut() throws IOException {
        var random = new Random(1);
        List<byte[]> sent = new ArrayList<>();
        ByteBuf stream = Unpooled.buffer();
        for (int length : new int[] {1, 0, 127, 128, 16_384, 3 << 20, 0}) {
            byte[] frame = new byte[length];
            random.nextBytes(frame);
            sent.add(frame);
            stream.writeBytes(
                    LinkFrames.encode(Arrays.copyOf(frame, length / 2), Arrays.copyOfRange(frame, length / 2, length)));
        }
        List<LinkFrames.Whole> received = new ArrayList<>();
        var decoder = new LinkFrames(LinkMemory.withoutDisk());
        while (stream.isReadable()) {
            decoder.decode(stream.readSlice(Math.min(stream.readableBytes(), 1 + random.nextInt(9))), received::add);
        }
        assertEquals(sent.size(), received.size());
        for (int i = 0; i < sent.size(); i++) {
            assertArrayEquals(sent.get(i), received.get(i).take());
        }
    }

    @Test
    void aStrangersFirstFrameMustBeSmall() {
        ByteBuf lengthAlone =
                LinkFrames.encode(new byte[LinkFrames.MAX_FIRST_BYTES + 1]).slice(0, 3);
        assertThrows(
                MalformedException.class, () -> new LinkFrames(LinkMemory.withoutDisk()).decode(lengthAlone, _ -> {}));
    }

    /** A greeting has no effect until a later frame has come, whose checksum covers it too. */
    @Test
    void withoutTlsNoFrameIsTakenAfterAFlippedBit() throws IOException {
        var encoder = new FrameEncoder(true, () -> true);
        List<byte[]> sent = List.of("Hello".getBytes(UTF_8), "Map".getBytes(UTF_8), new byte[200], new byte[] {'A', 2});
        ByteBuf stream = Unpooled.buffer();
        sent.forEach(frame -> stream.writeBytes(encoder.encode(frame)));
        byte[] bytes = ByteBufUtil.getBytes(stream);
        List<String> sound = sent.stream().map(Arrays::toString).toList();
        assertEquals(sound, decode(bytes, 1));

        // Those of the greeting's length and of the mark after it put all that follows out of step.
        for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
            byte[] damaged = bytes.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            List<String> frames = decode(damaged, damaged.length).stream()
                    .filter(seen -> seen.startsWith("["))
                    .toList();
            if (bit / Byte.SIZE >= 9) {
                assertEquals(sound.subList(0, frames.size()), frames, "bit " + bit);
            } else {
                assertFalse(frames.contains(sound.get(1)), "bit " + bit);
            }
        }
    }

    /** A link that waited for all those bytes would take heartbeats for them, and seem alive for hours. */
    @Test
    void aLengthThatDamageHasMadeLongIsNotWaitedFor() throws IOException {
        for (int length : new int[] {3, 300}) {
            var encoder = new FrameEncoder(true, () -> true);
            ByteBuf stream = Unpooled.buffer();
            stream.writeBytes(encoder.encode(new byte[1])).writeBytes(encoder.encode(new byte[1]));
            int lengthsEnd = stream.writerIndex() + (length < 128 ? 0 : 1);
            stream.writeBytes(encoder.encode("A".repeat(length).getBytes(UTF_8)));
            byte[] bytes = ByteBufUtil.getBytes(stream);

            bytes[lengthsEnd] ^= (byte) (length < 128 ? 0x80 : 0x40);

            assertEquals("a frame was damaged on its way", decode(bytes, 1).getFirst());
        }
    }

    @Test
    void aPeerThatOffersNoChecksumsIsSentNone() {
        var encoder = new FrameEncoder(true, () -> false);

        assertArrayEquals(new byte[] {-127, 0, 7}, ByteBufUtil.getBytes(encoder.encode(new byte[] {7})));
        assertArrayEquals(new byte[] {1, 8}, ByteBufUtil.getBytes(encoder.encode(new byte[] {8})));
    }

    static Stream<byte[]> seeds() {
        return Stream.of(
                new byte[] {1, 7, 2, 8, 9}, new byte[] {0, -1, -1, -1, 31, 1}, new byte[] {-128, -128, -128, -128, 0});
    }

    /** Set JAZZER_FUZZ=1 to search; otherwise only the seeds are run. */
    @MethodSource("seeds")
    @FuzzTest(maxDuration = "60s")
    void anyBytesGiveTheSameFramesWholeAsOneByOne(byte[] bytes) throws IOException {
        if (bytes != null) {
            assertEquals(decode(bytes, bytes.length), decode(bytes, 1));
        }
    }

    private static List<String> decode(byte[] bytes, int step) throws IOException {
        List<String> seen = new ArrayList<>();
        List<LinkFrames.Whole> frames = new ArrayList<>();
        var decoder = new LinkFrames(LinkMemory.withoutDisk());
        try {
            for (int at = 0; at < bytes.length; at += step) {
                decoder.decode(Unpooled.wrappedBuffer(bytes, at, step), frames::add);
            }
        } catch (MalformedException | IOException e) {
            seen.add(e.getMessage());
        }
        for (LinkFrames.Whole frame : frames) {
            seen.add(Arrays.toString(frame.take()));
        }
        return seen;
    }
}
