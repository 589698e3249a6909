package tideline.server.net;

import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import javax.jmdns.ServiceEvent;
import javax.jmdns.ServiceInfo;
import javax.jmdns.ServiceListener;
import javax.jmdns.impl.JmDNSImpl;
import org.jspecify.annotations.Nullable;

/** A train's DNS-SD announcement on one interface, and the announcements of other trains that it has heard there. */
final class MdnsPresence implements ServiceListener, AutoCloseable {
    private static final String SERVICE = "_tideline._tcp.local.";
    private static final String FLEET_KEY = "fleet";
    private static final int BROWSES_TO_A_QUERY = 3;

    /** JmDNS remembers all that it hears, from anybody. So it hears only so fast, and is replaced once it has too much. */
    private static final long PAUSE_A_PACKET_MILLIS = 5;

    private static final int MOST_REMEMBERED = 4_000;

    static {
        // A train that drives off says no goodbye, and would otherwise be dialled for an hour.
        System.getProperties().putIfAbsent("net.dns.ttl", "120");
    }

    /** Random, since a replica's name may be too long for DNS, and is nothing for strangers to know. */
    private final String instance = "tideline-" + UUID.randomUUID();

    private final String fleet;
    private final JmDNSImpl mdns;
    private final Map<String, String> addressesByInstance = new ConcurrentHashMap<>();
    private int browses;
    private volatile boolean isClosed;

    /** @param fleet empty if it has no name */
    MdnsPresence(InetAddress local, @Nullable Integer port, String fleet) throws IOException {
        this.fleet = fleet;
        mdns = new JmDNSImpl(local, instance, PAUSE_A_PACKET_MILLIS);
        if (port != null) {
            mdns.registerService(ServiceInfo.create(SERVICE, instance, port, 0, 0, Map.of(FLEET_KEY, fleet)));
        }
    }

    /** The other trains' addresses. It asks again now and then, since nothing tells a train that it has reached a yard. */
    List<String> browse() {
        if (browses++ % BROWSES_TO_A_QUERY == 0) {
            // JmDNS sends its queries only when a listener is added.
            mdns.removeServiceListener(SERVICE, this);
            mdns.addServiceListener(SERVICE, this);
        }
        return List.copyOf(addressesByInstance.values());
    }

    boolean isSwamped() {
        return mdns.getCache().allValues().size() + mdns.getServiceTypes().size() + addressesByInstance.size()
                > MOST_REMEMBERED;
    }

    @Override
    public void serviceAdded(ServiceEvent event) {
        if (!isClosed && !addressesByInstance.containsKey(event.getName())) {
            mdns.requestServiceInfo(SERVICE, event.getName(), 1);
        }
    }

    @Override
    public void serviceResolved(ServiceEvent event) {
        ServiceInfo info = event.getInfo();
        String theirs = info.getPropertyString(FLEET_KEY);
        boolean isNamedApart = theirs != null && !theirs.isEmpty() && !fleet.isEmpty() && !theirs.equals(fleet);
        InetAddress[] hosts = info.getInetAddresses();
        if (hosts.length > 0 && !isNamedApart && !event.getName().equals(instance)) {
            addressesByInstance.put(event.getName(), new Address(hosts[0].getHostAddress(), info.getPort()).toString());
        }
    }

    @Override
    public void serviceRemoved(ServiceEvent event) {
        addressesByInstance.remove(event.getName());
    }

    @Override
    public void close() {
        isClosed = true;
        mdns.close();
    }
}
