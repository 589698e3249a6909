package tideline.sync.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.Key;
import tideline.sync.model.KeyInterval;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;

/** The input is one link's frames, each after a byte of length. Set JAZZER_FUZZ=1 to search beyond the seeds. */
class CodecFuzzTest {
    static Stream<byte[]> seeds() {
        var membership = new Membership(Membership.Stage.FOUNDED, "north", List.of(6L));
        var status = new Message.PeerStatus(ReplicaState.CURRENT, false, true, List.of(), 0, 9);
        ClockMap map = ClockMap.of(List.of(new Tag(1, 20), new Tag(2, 300)));
        return Stream.of(
                link(
                        new Message.Hello(ProtocolVersions.NEWEST, "train-17", Role.TRAIN, 3, membership),
                        new Message.MembershipUpdate(membership),
                        new Message.MapAnnouncement(map, false, true, false),
                        new Message.CommonHeads(map, ClockMap.EMPTY),
                        new Message.Request(1, map, map, 0, 0)),
                link(new Message.MapAtHeartbeat(map), new Message.StoreUnsound()),
                link(
                        new Message.FleetClock(1_000, true),
                        new Message.DiskDoubted(1_000),
                        new Message.CheckStore(),
                        new Message.StoreChecked(),
                        new Message.HoldReclaiming(map, 5),
                        new Message.ResumeHints(1, map, true),
                        new Message.CompareWrites(1, 20, List.of(7L)),
                        new Message.ProbeWrites(new byte[] {1}),
                        new Message.WritesCompared(1, 1, List.of(new byte[] {1}))),
                link(
                        new Message.Fingerprints(List.of(new Message.Fingerprints.Fingerprint(1, 7))),
                        new Message.Ancestors(List.of(1L), map),
                        new Message.Lacking(map)),
                link(
                        new Message.CompareRange(new KeyInterval(null, new Key("notes", "é")), map),
                        new Message.RangeDigest(new Key("notes", "a"), -1, List.of(7L, 8L)),
                        new Message.RangeDiffers()),
                link(
                        new Message.Heartbeat(5, 4, 1_000, 9, 0, status),
                        new Message.Revoked(7, List.of(new byte[] {1})),
                        new Message.Refusal("another fleet")),
                link(
                        new Message.AncestryWanted(1, map.heads()),
                        new Message.Ancestry(1, List.of(new Clock(3, "train-17", map.heads())), true)),
                link(
                        new Message.Writes(1, 9, true, List.of(new byte[] {1, 2})),
                        new Message.Offer(2, 8, ClockMap.EMPTY, map, 0),
                        new Message.Chunk(2, 1, new byte[] {3}),
                        new Message.Continuation(
                                new Message.PrefixHeld(200, 7, "ab", 7), new byte[] {'S', 2, 1}, List.of()),
                        new Message.Ack(2, 1)));
    }

    /** Any other exception would stop the replica, where this one ends only the link. */
    @MethodSource("seeds")
    @FuzzTest(maxDuration = "60s")
    void aFrameIsMalformedOrElseAMessageThatSurvivesBeingSentOn(byte[] frames) {
        var codec = new Codec();
        int at = 0;
        while (frames != null && at < frames.length) {
            int end = Math.min(frames.length, at + 1 + (frames[at] & 0xff));
            Message message;
            try {
                message = codec.decode(Arrays.copyOfRange(frames, at + 1, end));
            } catch (MalformedException _) {
                return;
            }
            byte[] sentOn = frame(new Codec(), message);
            assertArrayEquals(sentOn, frame(new Codec(), new Codec().decode(sentOn)));
            at = end;
        }
    }

    private static byte[] link(Message... messages) {
        var codec = new Codec();
        var out = new ByteArrayOutputStream();
        for (Message message : messages) {
            byte[] frame = frame(codec, message);
            out.write(frame.length);
            out.writeBytes(frame);
        }
        return out.toByteArray();
    }

    private static byte[] frame(Codec codec, Message message) {
        var out = new ByteArrayOutputStream();
        Arrays.stream(codec.encode(message)).forEach(out::writeBytes);
        return out.toByteArray();
    }
}
