package tideline.lab.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tideline.record.range.RangeSet;
import tideline.server.certs.CertificateAuthority;
import tideline.server.certs.CertificateTerms;
import tideline.sync.model.Role;

/**
 * How to start one replica.
 *
 * @param link where it listens for peers
 * @param flags further flags of {@code serve}; without {@code --tls} it runs {@code --insecure}
 * @param launcher the command that stands for {@code bin/tideline}
 */
public record ReplicaSpec(
        String name,
        Role role,
        Path data,
        InetSocketAddress http,
        InetSocketAddress link,
        List<String> flags,
        List<String> javaOptions,
        List<String> launcher) {
    private static final String NEW_FLEET = "--new-fleet";

    /** A replica of this checkout on two free loopback ports. */
    public static ReplicaSpec loopback(String name, Role role, Path data) {
        int port = Ports.freeBlock(2);
        return at(name, role, data, loopback(port), loopback(port + 1));
    }

    public static ReplicaSpec at(String name, Role role, Path data, InetSocketAddress http, InetSocketAddress link) {
        return new ReplicaSpec(
                name,
                role,
                data,
                http,
                link,
                List.of(),
                List.of(),
                List.of(ownLauncher().toString()));
    }

    /** The {@code bin/tideline} of this checkout. */
    public static Path ownLauncher() {
        return Path.of(System.getProperty("tideline.home", "."), "bin", "tideline");
    }

    public static InetSocketAddress loopback(int port) {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    }

    public ReplicaSpec withPeers(List<InetSocketAddress> peers) {
        return withFlags(
                peers.stream().flatMap(peer -> Stream.of("--peer", text(peer))).toArray(String[]::new));
    }

    public ReplicaSpec withNeighbours(List<InetSocketAddress> trains) {
        return withFlags(trains.stream()
                .flatMap(train -> Stream.of("--neighbour", text(train)))
                .toArray(String[]::new));
    }

    public ReplicaSpec withScope(RangeSet scope) {
        return scope.isAll()
                ? this
                : withFlags(
                        scope.texts().stream().map(range -> "--scope=" + range).toArray(String[]::new));
    }

    public ReplicaSpec withTls(CertificateAuthority authority) throws IOException {
        return withFlags("--tls", certify(name, role, authority).toString());
    }

    /** Returns the folder of a new certificate for a train. */
    public static Path certify(String name, CertificateAuthority authority) throws IOException {
        return certify(name, Role.TRAIN, authority);
    }

    public static Path certify(String name, Role role, CertificateAuthority authority) throws IOException {
        try {
            return authority
                    .issue(name, new CertificateTerms.Request(role, null, Duration.ofDays(1)))
                    .folder();
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot issue a certificate to " + name, e);
        }
    }

    public ReplicaSpec withFlags(String... more) {
        return new ReplicaSpec(name, role, data, http, link, join(flags, List.of(more)), javaOptions, launcher);
    }

    public ReplicaSpec withJavaOptions(String... more) {
        return new ReplicaSpec(name, role, data, http, link, flags, join(javaOptions, List.of(more)), launcher);
    }

    /** Runs another checkout's {@code bin/tideline}. */
    public ReplicaSpec withLauncher(Path script) {
        List<String> replaced = join(launcher.subList(0, launcher.size() - 1), List.of(script.toString()));
        return new ReplicaSpec(name, role, data, http, link, flags, javaOptions, replaced);
    }

    /** Confines the process to cores given as {@code taskset} takes them, such as {@code 0-3}. */
    public ReplicaSpec withCores(String cores) {
        List<String> confined = join(List.of("taskset", "-c", cores), launcher);
        return new ReplicaSpec(name, role, data, http, link, flags, javaOptions, confined);
    }

    /** Makes the process give way to others when the machine is short of cores. */
    public ReplicaSpec yielding() {
        return new ReplicaSpec(
                name, role, data, http, link, flags, javaOptions, join(List.of("nice", "-n", "10"), launcher));
    }

    /** Where the process's output goes: beside its data, so that it outlives a wipe. */
    public Path logFile() {
        return data.resolveSibling(data.getFileName() + ".log");
    }

    List<String> command(boolean mayFound) throws IOException {
        List<String> command = new ArrayList<>(launcher);
        command.addAll(List.of("serve", "--name", name, "--role", role.toString()));
        command.addAll(List.of("--data", data.toString(), "--http", text(http), "--listen", text(link)));
        command.addAll(flags);
        if (!flags.contains("--tls")) {
            command.add("--insecure");
        }
        if (mayFound && role == Role.DEPOT && !flags.contains(NEW_FLEET) && knowsOfNewFleet()) {
            command.add(NEW_FLEET);
        }
        return command;
    }

    /** Older releases found a fleet unasked, and refuse the flag. */
    private boolean knowsOfNewFleet() throws IOException {
        if (launcher.getLast().equals(ownLauncher().toString())) {
            return true;
        }
        Process help = new ProcessBuilder(launcher.getLast(), "serve", "--help")
                .redirectErrorStream(true)
                .start();
        return new String(help.getInputStream().readAllBytes(), UTF_8).contains(NEW_FLEET);
    }

    /** An address as flags take it. */
    public static String text(InetSocketAddress address) {
        return address.getAddress().getHostAddress() + ":" + address.getPort();
    }

    private static List<String> join(List<String> first, List<String> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
