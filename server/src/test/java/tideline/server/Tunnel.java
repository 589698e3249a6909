package tideline.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import tideline.server.net.Address;

/** A way to a replica's link port that can be cut. */
final class Tunnel implements AutoCloseable {
    private final ServerSocket entrance = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new ArrayList<>();
    private final Address target;
    private boolean isCut;
    private long bytesUntilReset = Long.MAX_VALUE;

    Tunnel(String target) throws IOException {
        this.target = Address.parse(target);
        Thread.startVirtualThread(this::acceptAll);
    }

    String address() {
        return "127.0.0.1:" + entrance.getLocalPort();
    }

    synchronized void enter() throws IOException {
        isCut = true;
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    synchronized void leave() {
        isCut = false;
    }

    /** Once, when the replica has sent so much more. */
    synchronized void resetAfter(long bytes) {
        bytesUntilReset = bytes;
    }

    synchronized boolean hasReset() {
        return bytesUntilReset < 0;
    }

    @Override
    public void close() throws IOException {
        entrance.close();
        enter();
    }

    private void acceptAll() {
        try {
            while (true) {
                pass(entrance.accept());
            }
        } catch (IOException _) {
            // It has been closed.
        }
    }

    private synchronized void pass(Socket caller) throws IOException {
        if (isCut) {
            caller.close();
            return;
        }
        var called = new Socket(target.host(), target.port());
        sockets.addAll(List.of(caller, called));
        Thread.startVirtualThread(() -> copy(caller, called, _ -> true));
        Thread.startVirtualThread(() -> copy(called, caller, this::letsThrough));
    }

    private synchronized boolean letsThrough(int bytes) {
        if (hasReset()) {
            return true;
        }
        bytesUntilReset -= bytes;
        return !hasReset();
    }

    private static void copy(Socket from, Socket to, IntPredicate letsThrough) {
        try (from;
                to) {
            byte[] buffer = new byte[16_384];
            for (int read; (read = from.getInputStream().read(buffer)) >= 0 && letsThrough.test(read); ) {
                to.getOutputStream().write(buffer, 0, read);
            }
        } catch (IOException _) {
            // Both ends notice.
        }
    }
}
