package tideline.lab.flood;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.base.bytes.ByteWriter;
import tideline.clock.ClockMap;
import tideline.lab.fleet.LocalFleet;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;

/** The bounds on a link's memory, all together, in a real depot with a small heap. */
@Timeout(300)
class HugeFramesIT {
    private static final int LINKS = 100;
    private static final int FRAME_BYTES = 40 << 20;

    @Test
    void aDepotOutlivesAHundredUnfinishedFramesFromOnePeerAndStillServesATrain() throws Exception {
        List<Socket> links = new ArrayList<>();
        try (var fleet = new LocalFleet()) {
            ReplicaSpec spec = fleet.spec("depot-1", Role.DEPOT).withJavaOptions("-Xmx256m");
            ReplicaProcess depot = fleet.add(spec);
            ReplicaProcess train = fleet.add(fleet.spec("train-1", Role.TRAIN).withPeers(List.of(spec.link())));
            fleet.startAll();
            byte[] part = new byte[FRAME_BYTES * 3 / 5];
            part[0] = new Codec().encode(new Message.Writes(1, 1, false, List.of()))[0][0];

            for (int number = 1; number <= LINKS; number++) {
                var link = new Socket(spec.link().getAddress(), spec.link().getPort());
                links.add(link);
                shakeHands(link, number);
                link.getOutputStream()
                        .write(new ByteWriter().varLong(FRAME_BYTES).toBytes());
                link.getOutputStream().write(part);
            }

            assertTrue(depot.isRunning());
            String path = "/v1/records/notes/a?wait_for=peer&timeout=60s";
            assertEquals(
                    200, train.api().send("PUT", path, new byte[] {'{', '}'}).status());
        } finally {
            for (Socket link : links) {
                link.close();
            }
        }
    }

    private static void shakeHands(Socket link, long instance) throws IOException {
        var codec = new Codec();
        var hello = (Message.Hello) codec.decode(readFrame(link.getInputStream()));
        codec.agreeOn(ProtocolVersions.NEWEST);
        send(
                link,
                codec,
                new Message.Hello(ProtocolVersions.NEWEST, "faulty", Role.TRAIN, instance, hello.membership()));
        send(link, codec, new Message.MapAnnouncement(ClockMap.EMPTY, false, true, false));
        readFrame(link.getInputStream());
        send(link, codec, new Message.CommonHeads(ClockMap.EMPTY, ClockMap.EMPTY));
    }

    private static void send(Socket link, Codec codec, Message message) throws IOException {
        var frame = new ByteWriter();
        Stream.of(codec.encode(message)).forEach(frame::raw);
        link.getOutputStream().write(new ByteWriter().sized(frame.toBytes()).toBytes());
    }

    private static byte[] readFrame(InputStream in) throws IOException {
        int length = 0;
        for (int shift = 0, next = 0x80; next >= 0x80; shift += 7) {
            next = in.read();
            length |= (next & 0x7f) << shift;
        }
        return in.readNBytes(length);
    }
}
