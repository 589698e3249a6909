package tideline.server.upgrade;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.server.TestServer;
import tideline.server.net.Address;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;

/** This build takes the place of either end of a link between two replicas of each release. */
@ParameterizedClass
@ValueSource(strings = {"9e0b540", "0.2.0"})
class OldLinksTest {
    @Parameter
    String name;

    private Release release;

    @BeforeEach
    void unpack(@TempDir Path dir) throws IOException {
        release = Release.unpack(name, dir);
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
            assertArrayEquals(frame.bytes(), again.toByteArray());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"delta", "snapshot"})
    void anUpgradedTrainCatchesUpFromAnOldDepotAndHandsOverItsWrites(String meeting) throws Exception {
        try (var port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                var train = release.serve(meeting + "/train-1", "127.0.0.1:" + port.getLocalPort());
                var socket = port.accept()) {
            var depot = new RecordedPeer(socket, release.linkVersion());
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
            var train = new RecordedPeer(socket, release.linkVersion());
            train.play(transcript(meeting), Role.TRAIN);

            train.await(meeting.equals("snapshot") ? '.' : RecordedPeer.BLOCKS);
            assertEndsAsRecorded(depot, meeting);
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
