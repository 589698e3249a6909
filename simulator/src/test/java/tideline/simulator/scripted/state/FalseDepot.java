package tideline.simulator.scripted.state;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.OptionalLong;
import tideline.clock.ClockMap;
import tideline.simulator.world.Machine;
import tideline.sync.host.Connection;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;

/** A thief with a depot's key that has linked, and says just what a test gives it. */
final class FalseDepot implements Connection {
    static final String NAME = "stolen";
    static final long INSTANCE = 7;

    private final Machine victim;
    private final Codec codec = new Codec();
    private Listener listener;
    private Message.Hello greeting;
    private Message.Heartbeat lastHeard;

    FalseDepot(Machine victim) {
        this.victim = victim;
        victim.loop().run(() -> listener = victim.replica().accept(this));
        say(new Message.Hello(ProtocolVersions.NEWEST, NAME, Role.DEPOT, INSTANCE, greeting.membership()));
        say(new Message.MapAnnouncement(ClockMap.EMPTY, false, true, false));
        say(new Message.CommonHeads(ClockMap.EMPTY, ClockMap.EMPTY));
    }

    void say(Message message) {
        byte[] frame = joined(codec.encode(message));
        victim.loop().run(() -> {
            listener.onBytes(frame.length);
            listener.onFrame(frame);
        });
    }

    Message.Heartbeat lastHeard() {
        return lastHeard;
    }

    void hangUp() {
        victim.loop().run(() -> listener.onClosed("it hung up"));
    }

    @Override
    public void send(byte[]... parts) {
        if (greeting == null) {
            greeting = (Message.Hello) codec.decode(joined(parts));
        } else if ("MRB".indexOf(parts[0][0]) >= 0 && codec.decode(joined(parts)) instanceof Message.Heartbeat beat) {
            // The maps are decoded too, since the codec writes its own as changes from them.
            lastHeard = beat;
        }
    }

    @Override
    public OptionalLong linkBytesPerSecond() {
        return OptionalLong.empty();
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public String provenName() {
        return NAME;
    }

    @Override
    public Role provenRole() {
        return Role.DEPOT;
    }

    @Override
    public String certificate() {
        return NAME;
    }

    @Override
    public byte[] partialFrame() {
        return new byte[0];
    }

    @Override
    public void close() {}

    private static byte[] joined(byte[][] parts) {
        var frame = new ByteArrayOutputStream();
        Arrays.stream(parts).forEach(frame::writeBytes);
        return frame.toByteArray();
    }
}
