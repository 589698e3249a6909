package tideline.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tideline.client.TidelineException.NoAnswer;

/** A relay dies, and closes the connection in good order after any byte of an answer. */
@Timeout(60)
class CutAnswersTest {
    private static final String HEAD =
            "HTTP/1.1 200 OK\r\nTideline-State: current\r\nContent-Type: application/json\r\n";
    private static final String RECORD =
            "{\"collection\":\"c\",\"id\":\"1\",\"body\":{},\"tag\":\"a:1:2\",\"conflicts\":{}}\n";

    @Test
    void noPartOfAnExportPassesForTheWhole() throws Exception {
        String answer = HEAD + "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0".formatted(RECORD.length(), RECORD);
        Function<Tideline, Long> export = client -> client.export().count();

        requireNoAnswerAtEachCut(answer, export);
        assertEquals(1, call(chunked(RECORD + "\n"), export));
    }

    @Test
    void norDoesOneThatAProxyHasEndedProperly() throws Exception {
        String type = Download.MARKED_NDJSON + "; charset=utf-8";
        String whole = RECORD + RECORD + "\n";
        Function<Tideline, Long> export = client -> client.export().count();

        for (int length = 1; length < whole.length(); length++) {
            String part = chunked(whole.substring(0, length)).replace("application/json", type);
            assertThrows(NoAnswer.class, () -> call(part, export));
        }
        assertThrows(NoAnswer.class, () -> call(chunked(RECORD), export), "whatever its type says");
        assertEquals(2, call(chunked(whole).replace("application/json", type), export));
    }

    @Test
    void aWholeExportIsWholeAndInOrderForAParallelStreamToo() throws Exception {
        List<String> ids = IntStream.range(0, 5_000).mapToObj(Integer::toString).toList();
        String whole =
                ids.stream().map(id -> RECORD.replace("\"1\"", '"' + id + '"')).collect(joining()) + "\n";

        call(chunked(whole), client -> {
            assertEquals(
                    ids, client.export().parallel().map(record -> record.id()).toList());
            return 0L;
        });
    }

    @Test
    void noPartOfARecordPassesForTheWhole() throws Exception {
        String answer = HEAD + "Content-Length: %d\r\n\r\n%s".formatted(RECORD.length(), RECORD);
        Function<Tideline, Long> get =
                client -> client.records("c", Json.class).get("1").stream().count();

        requireNoAnswerAtEachCut(answer, get);
        assertEquals(1, call(answer, get));
    }

    @Test
    void noPartOfAPageThatAProxyHasEndedProperlyPassesForAnAnswer() {
        String half = chunked("{\"records\":[");

        assertThrows(
                NoAnswer.class, () -> call(half, client -> client.conflicts().count()));
        assertThrows(
                NoAnswer.class,
                () -> call(half, client -> (long) client.status().size()));
        assertThrows(
                NoAnswer.class,
                () -> call(half, client -> client.records("c", Json.class).count(Query.where(Map.of()))));
    }

    @Test
    void noPartOfABackupThatAProxyHasEndedProperlyPassesForTheWhole() throws Exception {
        String scoped = "\5\1t\7\2md\1clock id\11\13\2\14\1";
        requireOnlyTheWholeBackupToPass("\3h", 2);
        requireOnlyTheWholeBackupToPass("\4h", 3);
        requireOnlyTheWholeBackupToPass(scoped, 2);
        requireOnlyTheWholeBackupToPass(scoped + "\14\1", 3);
    }

    private static void requireOnlyTheWholeBackupToPass(String header, int sections) throws Exception {
        String empty = "\0\0\0\0sum.";
        String backup = "tideline backup\n\0\0\0" + (char) header.length() + "sum." + header + "\0\0\0\10sum."
                + empty.repeat(1 + sections);
        Function<Tideline, Long> download = client -> {
            try (var bytes = client.backup()) {
                return bytes.transferTo(OutputStream.nullOutputStream());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };

        for (int length = 1; length < backup.length(); length++) {
            String part = chunked(backup.substring(0, length));
            assertThrows(NoAnswer.class, () -> call(part, download), part);
        }
        assertEquals(backup.length(), call(chunked(backup), download));
    }

    private static String chunked(String body) {
        return HEAD + "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n".formatted(body.length(), body);
    }

    private static void requireNoAnswerAtEachCut(String answer, Function<Tideline, Long> reading) {
        for (int length = 0; length < answer.length(); length++) {
            String part = answer.substring(0, length);
            assertThrows(NoAnswer.class, () -> call(part, reading), part);
        }
    }

    private static long call(String answer, Function<Tideline, Long> reading) throws Exception {
        try (var port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var client = Tideline.connect(Endpoint.at("127.0.0.1:" + port.getLocalPort()))) {
            Thread.startVirtualThread(new FutureTask<>(() -> {
                try (Socket socket = port.accept()) {
                    var request = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
                    request.lines().takeWhile(line -> !line.isEmpty()).forEach(_ -> {});
                    socket.getOutputStream().write(answer.getBytes(UTF_8));
                }
                return null;
            }));
            return reading.apply(client);
        }
    }
}
