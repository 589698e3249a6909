package tideline.server.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host and a port. It is resolved anew at each use, since a name may move, or be unknown inside a tunnel. */
public record Address(String host, int port) {
    private static final Pattern FORM = Pattern.compile("(?:\\[([^]]+)]|([^:/\\s]+)):([0-9]{1,5})");

    public static Address parse(String text) {
        Matcher parts = FORM.matcher(text.strip());
        if (!parts.matches() || Integer.parseInt(parts.group(3)) > 65_535) {
            throw new IllegalArgumentException("not an address; write it like depot-1:7500 or [::1]:7500");
        }
        return new Address(parts.group(1) != null ? parts.group(1) : parts.group(2), Integer.parseInt(parts.group(3)));
    }

    /** May block on DNS. */
    public InetSocketAddress resolve() throws UnknownHostException {
        return new InetSocketAddress(InetAddress.getByName(host), port);
    }

    /** Every address that the name has, in the resolver's order. May block on DNS. */
    List<InetSocketAddress> resolveAll() throws UnknownHostException {
        return Arrays.stream(InetAddress.getAllByName(host))
                .map(address -> new InetSocketAddress(address, port))
                .distinct()
                .toList();
    }

    /** May block on DNS. */
    public boolean isLoopback() {
        try {
            return resolve().getAddress().isLoopbackAddress();
        } catch (UnknownHostException _) {
            return false;
        }
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
