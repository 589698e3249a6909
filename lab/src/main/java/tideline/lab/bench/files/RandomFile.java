package tideline.lab.bench.files;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import tideline.lab.fleet.Api;
import tideline.lab.measure.WrongResult;

/** Incompressible bytes that are made as they are needed, so that a file of any size can be sent and checked. */
public record RandomFile(long seed, long sizeBytes) {
    private static final int PIECE_BYTES = 256 << 10;
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    /** Returns the write's tag. */
    public String uploadTo(Api replica) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(URI.create(replica.url() + path()))
                .PUT(BodyPublishers.fromPublisher(BodyPublishers.ofByteArrays(pieces()), sizeBytes))
                .build();
        var answer = HTTP.send(request, BodyHandlers.ofString());
        return new Api.Answer(answer.statusCode(), "", answer.body())
                .json()
                .path("tag")
                .asText();
    }

    public void checkAt(Api replica, String tag) throws IOException, InterruptedException {
        try (InputStream body = replica.stream(path() + "?timeout=2m&wait_for=" + tag)) {
            for (byte[] piece : pieces()) {
                WrongResult.unless(Arrays.equals(piece, body.readNBytes(piece.length)), "%s has wrong bytes", path());
            }
            WrongResult.unless(body.read() < 0, "%s is too long", path());
        }
    }

    public String path() {
        return "/v1/records/traces/" + seed + "/files/data";
    }

    private Iterable<byte[]> pieces() {
        return () -> LongStream.iterate(0, at -> at < sizeBytes, at -> at + PIECE_BYTES)
                .mapToObj(this::pieceAt)
                .iterator();
    }

    private byte[] pieceAt(long offset) {
        byte[] piece = new byte[(int) Math.min(PIECE_BYTES, sizeBytes - offset)];
        new SplittableRandom(seed + offset).nextBytes(piece);
        return piece;
    }
}
