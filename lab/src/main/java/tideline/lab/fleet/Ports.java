package tideline.lab.fleet;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds free ports for replicas. They lie below the kernel's ephemeral range, where no outgoing connection can take
 * one while its replica is down.
 */
public final class Ports {
    private static final int FIRST = 10_000;
    private static final int END = 16_384;

    private static int next = ThreadLocalRandom.current().nextInt(FIRST, END);

    /** A port stands unused until its replica starts, so other processes are warned off by a UDP socket of that number. */
    private static final Map<Integer, DatagramSocket> claims = new HashMap<>();

    private Ports() {}

    /** The first of {@code count} consecutive ports that are free, and that this process has not just handed out. */
    public static synchronized int freeBlock(int count) {
        for (int tried = 0; tried < END - FIRST; tried += count) {
            int first = next + count <= END ? next : FIRST;
            next = first + count;
            if (IntStream.range(first, next).allMatch(Ports::claim)) {
                return first;
            }
        }
        throw new IllegalStateException("no " + count + " consecutive ports are free");
    }

    private static boolean claim(int port) {
        try {
            if (!claims.containsKey(port)) {
                claims.put(port, new DatagramSocket(new InetSocketAddress(InetAddress.getLoopbackAddress(), port)));
            }
            new ServerSocket(port).close();
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
