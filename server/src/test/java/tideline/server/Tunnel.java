package tideline.server;

import java.io.IOException;
import java.net.InetSocketAddress;
import tideline.server.net.Address;
import tideline.testkit.link.Direction;
import tideline.testkit.link.LinkProxy;

/** A way to a replica's link port that can be cut. Both ends learn of a cut at once, so no test waits for a timeout. */
public final class Tunnel implements AutoCloseable {
    private final LinkProxy proxy;

    public Tunnel(String target) throws IOException {
        Address address = Address.parse(target);
        proxy = LinkProxy.to(new InetSocketAddress(address.host(), address.port()));
    }

    public String address() {
        return "127.0.0.1:" + proxy.address().getPort();
    }

    public void enter() {
        proxy.setRefusing(true);
    }

    public void leave() {
        proxy.setRefusing(false);
    }

    /** Once, when the replica has sent so much more. */
    void resetAfter(long bytes) {
        proxy.breakAfter(Direction.BACK, bytes);
    }

    boolean hasReset() {
        return proxy.hasBroken(Direction.BACK);
    }

    @Override
    public void close() throws IOException {
        proxy.close();
    }
}
