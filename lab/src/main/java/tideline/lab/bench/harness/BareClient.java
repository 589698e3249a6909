package tideline.lab.bench.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.Map;
import tideline.lab.fleet.Api.Answer;

/**
 * One connection that makes one small request at a time. The JDK's client passes all of its connections through one
 * thread, and spends more on a request than a replica does, so flat out it would measure itself.
 */
public final class BareClient implements BenchClients.Sender, AutoCloseable {
    private static final int PATIENCE_MILLIS = 120_000;

    private final Socket socket;
    private final InputStream in;
    private final OutputStream out;
    private final String host;

    public BareClient(InetSocketAddress address) throws IOException {
        socket = new Socket(address.getAddress(), address.getPort());
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(PATIENCE_MILLIS);
        in = new BufferedInputStream(socket.getInputStream());
        out = new BufferedOutputStream(socket.getOutputStream());
        host = address.getAddress().getHostAddress() + ":" + address.getPort();
    }

    @Override
    public Answer send(String method, String path, byte[] json) throws IOException {
        return send(method, path, "", json);
    }

    /** @param moreHeaders each with the end of its line */
    public Answer send(String method, String path, String moreHeaders, byte[] json) throws IOException {
        String head = method + " " + path + " HTTP/1.1\r\nHost: " + host
                + "\r\nContent-Type: application/json\r\nContent-Length: " + json.length + "\r\n" + moreHeaders
                + "\r\n";
        out.write(head.getBytes(UTF_8));
        out.write(json);
        out.flush();

        int status = Integer.parseInt(line().split(" ", 3)[1]);
        Map<String, String> headers = new HashMap<>();
        for (String line = line(); !line.isEmpty(); line = line()) {
            int colon = line.indexOf(':');
            headers.put(line.substring(0, colon), line.substring(colon + 1).strip());
        }
        byte[] body =
                headers.get("Content-Length") instanceof String length ? exactly(Integer.parseInt(length)) : chunks();
        return new Answer(status, headers.getOrDefault("Tideline-State", ""), new String(body, UTF_8));
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private byte[] chunks() throws IOException {
        var body = new ByteArrayOutputStream();
        for (int size = -1; size != 0; line()) {
            size = Integer.parseInt(line(), 16);
            body.writeBytes(exactly(size));
        }
        return body.toByteArray();
    }

    private byte[] exactly(int size) throws IOException {
        byte[] bytes = new byte[size];
        new DataInputStream(in).readFully(bytes);
        return bytes;
    }

    private String line() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = in.read(); next != '\n'; next = in.read()) {
            if (next < 0) {
                throw new EOFException("the replica hung up");
            }
            line.append((char) next);
        }
        return line.toString().strip();
    }
}
