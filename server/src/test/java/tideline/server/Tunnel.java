package tideline.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import tideline.server.net.Address;

/** A way to a replica's link port that can be cut. */
final class Tunnel implements AutoCloseable {
    private final ServerSocket entrance = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new ArrayList<>();
    private final Address target;
    private boolean isCut;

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
        Thread.startVirtualThread(() -> copy(caller, called));
        Thread.startVirtualThread(() -> copy(called, caller));
    }

    private static void copy(Socket from, Socket to) {
        try (from;
                to) {
            from.getInputStream().transferTo(to.getOutputStream());
        } catch (IOException _) {
            // Both ends notice.
        }
    }
}
