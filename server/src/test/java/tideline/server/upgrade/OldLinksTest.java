package tideline.server.upgrade;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.bytes.ByteWriter;
import tideline.server.TestServer;
import tideline.server.net.Address;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;

/** This build takes the place of either end of a link between two replicas of a release that it links with. */
@ParameterizedClass
@ValueSource(strings = {"0.4.0", "0.5.0"})
class OldLinksTest {
    @Parameter
    String linkedWith;

    private Release release;

    @BeforeEach
    void unpack(@TempDir Path dir) throws IOException {
        release = Release.unpack(linkedWith, dir);
    }

    @ParameterizedTest
    @ValueSource(strings = {"delta", "snapshot"})
    void everyOldMessageIsStillWrittenByteForByte(String meeting) throws IOException {
        Codec depot = new Codec();
        Codec train = new Codec();
        for (Transcript.Frame frame : transcript(meeting).frames()) {
            Codec sender = frame.sender() == Role.DEPOT ? depot : train;
            Codec receiver = frame.sender() == Role.DEPOT ? train : depot;
            var again = new ByteArrayOutputStream();
            Arrays.stream(sender.encode(receiver.decode(frame.bytes()))).forEach(again::writeBytes);
            // A greeting names the versions that its own release speaks.
            if (frame.bytes()[0] != 'H') {
                assertArrayEquals(frame.bytes(), again.toByteArray());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"delta", "snapshot"})
    void anUpgradedTrainCatchesUpFromAnOldDepotAndHandsOverItsWrites(String meeting) throws Exception {
        try (var port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                var train = release.serve(meeting + "/train-1", "127.0.0.1:" + port.getLocalPort());
                var socket = port.accept()) {
            var depot = new RecordedPeer(socket);
            depot.play(transcript(meeting), Role.DEPOT);

            depot.await(RecordedPeer.BLOCKS);
            assertEndsAsRecorded(train, meeting);
            assertEquals(
                    meeting.equals("snapshot") ? 1 : 0,
                    train.get("/v1/status").json().at("/received/snapshots").asInt());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"delta", "snapshot"})
    void anUpgradedDepotServesAnOldTrainAndTakesItsWrites(String meeting) throws Exception {
        try (var depot = release.serve(meeting + "/depot-1");
                var socket = new Socket(
                        "127.0.0.1", Address.parse(depot.listenAddress()).port())) {
            var train = new RecordedPeer(socket);
            train.play(transcript(meeting), Role.TRAIN);

            train.await(meeting.equals("snapshot") ? '.' : RecordedPeer.BLOCKS);
            assertEndsAsRecorded(depot, meeting);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"9e0b540", "0.2.0", "0.3.0"})
    void aTrainOfAnEarlierReleaseIsToldToUpgrade(String name, @TempDir Path dir) throws Exception {
        Release earlier = Release.unpack(name, dir);
        byte[] greeting = Transcript.read(earlier.root().resolve("delta/link"))
                .saidBy(Role.TRAIN)
                .getFirst();
        try (var depot = earlier.serve("delta/depot-1");
                var socket = new Socket(
                        "127.0.0.1", Address.parse(depot.listenAddress()).port())) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream().write(new ByteWriter().sized(greeting).toBytes());

            String answer = new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
            assertTrue(answer.contains("cannot link with versions 7 to 9: upgrade the older replica"), answer);
        }
    }

    private Transcript transcript(String meeting) throws IOException {
        return Transcript.read(release.root().resolve(meeting + "/link"));
    }

    private void assertEndsAsRecorded(TestServer replica, String meeting) throws Exception {
        String expected = release.text(meeting + "/after.export");
        TestServer.eventually(
                "the recorded export",
                () -> replica.get("/v1/export?allow_partial=true").text().equals(expected));
    }
}
