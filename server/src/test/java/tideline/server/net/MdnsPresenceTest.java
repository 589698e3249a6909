package tideline.server.net;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.net.DatagramPacket;
import java.net.InetAddress;
import java.net.MulticastSocket;
import java.net.NetworkInterface;
import javax.jmdns.impl.DNSOutgoing;
import javax.jmdns.impl.DNSRecord;
import javax.jmdns.impl.constants.DNSConstants;
import javax.jmdns.impl.constants.DNSRecordClass;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MdnsPresenceTest {
    @Test
    @Timeout(60)
    void aFloodOfStrangersRecordsIsNoticed() throws Exception {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var presence = new MdnsPresence(loopback, null, "");
                var stranger = new MulticastSocket(DNSConstants.MDNS_PORT)) {
            stranger.setNetworkInterface(NetworkInterface.getByInetAddress(loopback));
            stranger.setTimeToLive(0);
            InetAddress group = InetAddress.getByName(DNSConstants.MDNS_GROUP);
            assertFalse(presence.isSwamped());
            for (int name = 0; !presence.isSwamped(); Thread.sleep(1)) {
                var answer = new DNSOutgoing(DNSConstants.FLAGS_QR_RESPONSE | DNSConstants.FLAGS_AA);
                for (int i = 0; i < 30; i++) {
                    String owner = "n" + name++ + "._x._tcp.local.";
                    answer.addAnswer(new DNSRecord.Text(owner, DNSRecordClass.CLASS_IN, false, 86_400, new byte[1]), 0);
                }
                byte[] bytes = answer.data();
                stranger.send(new DatagramPacket(bytes, bytes.length, group, DNSConstants.MDNS_PORT));
            }
        }
    }
}
