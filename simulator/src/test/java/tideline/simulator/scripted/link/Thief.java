package tideline.simulator.scripted.link;

import java.io.ByteArrayOutputStream;
import java.util.OptionalLong;
import java.util.stream.Stream;
import tideline.clock.ClockMap;
import tideline.simulator.world.Machine;
import tideline.sync.host.Connection;
import tideline.sync.model.Role;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;

/** Shakes hands as a member of the victim's fleet that holds nothing, and then ignores all that it is told. */
final class Thief implements Connection {
    private final Codec codec = new Codec();
    private final Machine victim;
    private final String name;
    private final Role role;
    private boolean isAnswered;
    private Listener listener;
    private Message.Hello greeting;

    Thief(Machine victim, Role role, long instance) {
        this(victim, "stolen", role, instance);
        say(new Message.CommonHeads(ClockMap.EMPTY, ClockMap.EMPTY));
    }

    /** One that has sent its map, and goes no further. */
    static Thief unanswered(Machine victim, String name) {
        return new Thief(victim, name, Role.TRAIN, 1);
    }

    private Thief(Machine victim, String name, Role role, long instance) {
        this.victim = victim;
        this.name = name;
        this.role = role;
        victim.loop().run(() -> listener = victim.replica().accept(this));
        say(new Message.Hello(greeting.version(), name, role, instance, greeting.membership()));
        say(new Message.MapAnnouncement(ClockMap.EMPTY, false, false, false));
    }

    boolean isAnswered() {
        return isAnswered;
    }

    void say(Message message) {
        var frame = new ByteArrayOutputStream();
        Stream.of(codec.encode(message)).forEach(frame::writeBytes);
        victim.loop().run(() -> {
            listener.onBytes(frame.size());
            listener.onFrame(frame.toByteArray());
        });
    }

    void hangUp() {
        victim.loop().run(() -> listener.onClosed("it hung up"));
    }

    @Override
    public void send(byte[]... parts) {
        isAnswered |= parts[0][0] == 'M';
        // Each map is written as a change to the one before, so the codec must see them all.
        if ("HMR".indexOf(parts[0][0]) >= 0 && codec.decode(parts[0]) instanceof Message.Hello hello) {
            greeting = hello;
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
        return name;
    }

    @Override
    public Role provenRole() {
        return role;
    }

    @Override
    public byte[] partialFrame() {
        return new byte[0];
    }

    @Override
    public void close() {}
}
