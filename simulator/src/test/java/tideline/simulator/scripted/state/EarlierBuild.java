package tideline.simulator.scripted.state;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import tideline.simulator.world.Machine;
import tideline.simulator.world.VirtualNetwork;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.Message;
import tideline.sync.wire.StateMessage.Listings;
import tideline.sync.wire.StateMessage.Standing;
import tideline.sync.wire.StateMessage.Unmet;
import tideline.sync.wire.Target;

/** Takes the fields that build d8a37b6d lacks out of the state messages of the member with this name. */
record EarlierBuild(String name) implements VirtualNetwork.Rewriter {
    @Override
    public byte[] rewrite(Machine from, Message message, byte[] frame) {
        if (!from.settings().name().equals(name)) {
            return frame;
        }
        return switch (message) {
            case Standing sent ->
                frameOf(new Standing(
                        sent.sequence(),
                        sent.relaysWrites(),
                        sent.linkedDepots(),
                        List.of(),
                        sent.awaitsOthers(),
                        sent.yourCertificate()));
            case Listings(var listings) ->
                frameOf(new Listings(
                        listings.stream().map(EarlierBuild::stripped).toList()));
            case Unmet sent -> frameOf(new Unmet(stripped(sent.target())));
            default -> frame;
        };
    }

    private static Target stripped(Target target) {
        return new Target(target.holder(), target.sequence(), 0, target.certificate(), target.writes());
    }

    private static Listing stripped(Listing listing) {
        return new Listing(
                listing.name(),
                listing.disks().stream().map(EarlierBuild::stripped).toList(),
                listing.retiredAt());
    }

    private static Member stripped(Member disk) {
        return new Member(
                disk.role(),
                disk.disk(),
                disk.generation(),
                disk.sequence(),
                disk.run(),
                disk.isLevel(),
                disk.isCalling(),
                disk.awaitsPeers(),
                disk.featureLevel(),
                disk.certificate(),
                disk.contacts(),
                List.of(),
                false);
    }

    /** A receiver reads a map as changes from the sender's last, so a target gains writes that its sender holds. */
    private static byte[] frameOf(Message message) {
        var frame = new ByteArrayOutputStream();
        Arrays.stream(new Codec().encode(message)).forEach(frame::writeBytes);
        return frame.toByteArray();
    }
}
