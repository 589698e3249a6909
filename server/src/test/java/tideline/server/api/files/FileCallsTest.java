package tideline.server.api.files;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tideline.server.TestServer.eventually;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.bytes.Checksums;
import tideline.base.disk.FileTrees;
import tideline.server.DataFolder;
import tideline.server.TestServer;
import tideline.server.TestServer.Answer;
import tideline.server.backup.BackupReader;
import tideline.server.offline.Restore;
import tideline.server.offline.Verification;

class FileCallsTest {
    private static final String RECORD = "/v1/records/defects/D1";
    private static final String PHOTO = RECORD + "/files/photo";
    private static final byte[] BYTES = randomBytes(1_500_000);

    @TempDir
    Path dir;

    private TestServer depot;

    @BeforeEach
    void start() throws Exception {
        depot = TestServer.depot(dir, "depot-1");
        depot.get("/v1/status?wait_for=current").expect(200);
    }

    @AfterEach
    void stop() {
        depot.close();
    }

    @Test
    void anUploadPatchesInAReferenceThatAnotherTrainCanCopyAndRead() throws Exception {
        try (TestServer author = train("train-1");
                TestServer reader = train("train-2")) {
            author.put(RECORD, "{\"note\":\"crack\"}").expect(200);
            Answer saved = upload(author, PHOTO + "?wait_for=peer", BYTES, "Content-Type", "image/jpeg")
                    .expect(200);
            assertEquals(0, author.get("/v1/status").json().get("unsent_files").asInt());
            assertEquals(1, depot.get("/v1/status").json().get("kept_files").asInt());
            String hash =
                    "sha256:" + HexFormat.of().formatHex(Checksums.sha256().digest(BYTES));
            assertEquals(hash, saved.json().at("/file/$file").asText());

            var body = reader.get(RECORD + "?wait_for=" + saved.tag()).json().get("body");
            assertEquals("crack", body.get("note").asText());
            assertEquals(saved.json().get("file"), body.get("photo"));
            reader.put("/v1/records/jobs/J1", body.toString()).expect(200);
            HttpResponse<byte[]> read = download(reader, "/v1/records/jobs/J1/files/photo");
            assertArrayEquals(BYTES, read.body());
            assertEquals("image/jpeg", header(read, "Content-Type"));
            assertEquals('"' + hash + '"', header(read, "ETag"));
        }
    }

    @Test
    void rangesConditionsAndHeadFollowRfc9110() throws Exception {
        upload(depot, PHOTO, BYTES).expect(200);
        Answer head = depot.call("HEAD", PHOTO, "").expect(200);
        assertEquals("1500000", head.header("Content-Length"));

        assertRange("bytes=262143-262144", 262_143, 262_145);
        assertRange("bytes=1000000-", 1_000_000, 1_500_000);
        assertRange("bytes=-10", 1_499_990, 1_500_000);
        assertRange("bytes=5-99999999999999999999999", 5, 1_500_000);
        assertEquals(
                "bytes */1500000",
                depot.call("GET", PHOTO, "", "Range", "bytes=1500000-")
                        .expect(416)
                        .header("Content-Range"));
        assertEquals(200, download(depot, PHOTO, "Range", "bytes=9-1").statusCode());
        assertEquals(
                200,
                download(depot, PHOTO, "Range", "bytes=1-9", "If-Range", "\"other\"")
                        .statusCode());
        assertEquals(
                206,
                download(depot, PHOTO, "Range", "bytes=1-9", "If-Range", head.header("ETag"))
                        .statusCode());
        assertEquals(
                304,
                download(depot, PHOTO, "If-None-Match", head.header("ETag")).statusCode());
        assertEquals(412, download(depot, PHOTO, "If-Match", "\"other\"").statusCode());
        assertArrayEquals(BYTES, download(depot, PHOTO + "?timeout=0s").body());
    }

    @Test
    void anEmptyFileCrossesALink() throws Exception {
        try (TestServer train = train("train-1")) {
            String tag = upload(train, PHOTO + "?wait_for=peer", new byte[0])
                    .expect(200)
                    .tag();
            assertEquals("", depot.get(PHOTO + "?wait_for=" + tag).expect(200).text());
        }
    }

    @Test
    void aMissingRecordOrFieldOrAPlainValueIs404() throws Exception {
        depot.get(PHOTO).expect(404);
        depot.put(RECORD, "{\"note\":{\"$file\":\"x\"}}").expect(200);
        depot.get(PHOTO).expect(404);
        depot.get(RECORD + "/files/note").expect(404);
        depot.call("POST", RECORD, "{\"$inc\":{\"bolts\":1}}").expect(200);
        depot.get(RECORD + "/files/bolts").expect(404);
    }

    @Test
    void aFieldWithAReservedNameTakesNoFile() throws Exception {
        upload(depot, RECORD + "/files/a%00%00b", BYTES).expect(400);
    }

    @Test
    void aRepeatedUploadGetsItsFirstTagAndEqualFilesAreStoredOnce() throws Exception {
        String[] headers = {"Idempotency-Key", "k", "If-None-Match", "*"};
        assertEquals(
                upload(depot, PHOTO, BYTES, headers).tag(),
                upload(depot, PHOTO, BYTES, headers).tag());
        upload(depot, RECORD + "/files/again", BYTES).expect(200);
        upload(depot, PHOTO, BYTES, "If-None-Match", "*").expect(412);
        assertArrayEquals(BYTES, download(depot, PHOTO).body());
        eventually("one copy is left", () -> stored("depot-1").size() == 1);
    }

    @Test
    void anUploadWhoseConditionFailsAlreadyIsRefusedBeforeItsBody() throws Exception {
        depot.put(RECORD, "{}").expect(200);
        for (String condition : new String[] {"If-None-Match: *", "If-Match: \"0123\""}) {
            try (Socket refused = beginUpload(BYTES.length, condition + "\r\n", "Idempotency-Key: new\r\n")) {
                refused.setSoTimeout(5_000);
                assertEquals("HTTP/1.1 412", new String(refused.getInputStream().readNBytes(12), US_ASCII));
            }
        }
        upload(depot, PHOTO, new byte[60 << 20], "If-None-Match", "*").expect(412);
    }

    @Test
    void aRefusedOrCutUploadLeavesNoReferenceAndNoBytes() throws Exception {
        upload(depot, PHOTO, BYTES, "If-Match", "*").expect(412);
        upload(depot, PHOTO, BYTES, "Content-Type", "jpeg").expect(400);
        upload(depot, PHOTO + "?wait_for=current", BYTES).expect(400);
        try (Socket tooLarge = beginUpload((4L << 30) + 1)) {
            assertEquals("HTTP/1.1 413", new String(tooLarge.getInputStream().readNBytes(12), US_ASCII));
        }
        eventually("nothing is left", () -> stored("depot-1").isEmpty());
        try (Socket cut = beginUpload(2L * BYTES.length)) {
            cut.getOutputStream().write(BYTES);
            eventually("it has begun", () -> !stored("depot-1").isEmpty());
        }
        eventually("nothing is left", () -> stored("depot-1").isEmpty());
        depot.get(RECORD).expect(404);
    }

    @Test
    void noTypeLetsAFileRunAsAPageOrAddAHeader() throws Exception {
        String reference = upload(depot, PHOTO, BYTES, "Content-Type", "a/b")
                .json()
                .get("file")
                .toString();
        for (String type :
                List.of("text/html", "image/svg+xml", "image/png;a=b,text/html", "a/b\\r\\nSet-Cookie: a=b")) {
            depot.put(RECORD, "{\"photo\":" + reference.replace("a/b", type) + "}")
                    .expect(200);
            HttpResponse<byte[]> read = download(depot, PHOTO);
            assertTrue(header(read, "Content-Security-Policy").startsWith("sandbox;"));
            assertEquals("attachment", header(read, "Content-Disposition"));
            assertEquals("nosniff", header(read, "X-Content-Type-Options"));
            assertEquals("", header(read, "Set-Cookie"));
        }
    }

    @Test
    void aTagPicksEitherConflictingFileAndAFileFromATunnelWaitsAsUnsent() throws Exception {
        train("train-1").close();
        String older;
        try (TestServer train = TestServer.train(dir, "train-1")) {
            older = upload(train, PHOTO + "?wait_for=peer&timeout=100ms", BYTES)
                    .expect(202)
                    .json()
                    .get("tag")
                    .asText();
            assertEquals(
                    BYTES.length,
                    train.get("/v1/status").json().get("unsent_file_bytes").asInt());
            train.call("PATCH", RECORD, "{\"note\":1}").expect(200);
            assertArrayEquals(BYTES, download(train, PHOTO + "?tag=" + older).body());
        }
        String newer = upload(depot, PHOTO, randomBytes(10)).tag();
        depot.get(PHOTO + "?tag=" + older).expect(404);
        // A clean stop hands the file over.
        train("train-1").close();
        assertArrayEquals(
                BYTES,
                download(depot, PHOTO + "?tag=" + older + "&wait_for=" + older).body());
        assertArrayEquals(
                randomBytes(10), download(depot, PHOTO + "?tag=" + newer).body());
        try (TestServer train = TestServer.train(dir, "train-1")) {
            assertEquals("1", train.get(PHOTO + "?timeout=100ms").expect(503).header("Retry-After"));
        }
    }

    @Test
    void aBackupRestoresItsFiles() throws Exception {
        upload(depot, PHOTO, BYTES).expect(200);
        Restore.run(backup(), dir.resolve("restored/depot-1"), "depot-1");
        try (TestServer restored = TestServer.depot(dir.resolve("restored"), "depot-1")) {
            assertArrayEquals(
                    BYTES, download(restored, PHOTO + "?allow_partial=true").body());
        }
    }

    @Test
    void aBackupBreaksOffAtAChunkThatNobodyCanSupply() throws Exception {
        upload(depot, PHOTO, BYTES).expect(200);
        flipInKeptCopy(700_000);
        try {
            // The scrub may have come first.
            assertEquals(503, download(depot, "/v1/backup?timeout=200ms").statusCode());
        } catch (IOException _) {
            depot.get("/v1/backup?timeout=200ms").expect(503);
        }
    }

    @Test
    void aBackupRepairsWhatItCanAndIsThenWhole() throws Exception {
        upload(depot, PHOTO, BYTES).expect(200);
        flipInKeptCopy(BYTES.length + 40);
        assertEquals(List.of(), backup("?timeout=30s").readToEnd());
    }

    @Test
    void aTrainThatIsSeededFromADepotsBackupCachesItsFilesAndANewDepotKeepsThem() throws Exception {
        upload(depot, PHOTO, BYTES).expect(200);
        eventually("it is kept", () -> stored("depot-1").toString().contains(".kept"));
        Restore.run(backup(), dir.resolve("train-2"), "train-2");
        Restore.run(backup(), dir.resolve("depot-2"), "depot-2");
        try (TestServer train = TestServer.train(dir, "train-2", "127.0.0.1:1");
                TestServer other = TestServer.depot(dir, "depot-2")) {
            eventually("it is cached", () -> stored("train-2").toString().contains(".cached"));
            assertEquals(0, train.get("/v1/status").json().get("unsent_files").asInt());
            assertArrayEquals(
                    BYTES, download(train, PHOTO + "?allow_partial=true").body());
            assertEquals(1, other.get("/v1/status").json().get("kept_files").asInt());
            eventually("the depot's mark is gone", () -> stored("depot-2").size() == 1);
        }
    }

    @Test
    void anUploadThatStatesNoLengthIsRefusedAndNotTakenForAnEmptyFile() throws Exception {
        try (var client =
                new Socket(depot.httpAddress().host(), depot.httpAddress().port())) {
            client.getOutputStream()
                    .write(("PUT " + PHOTO + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(US_ASCII));
            assertEquals("HTTP/1.1 400", new String(client.getInputStream().readNBytes(12), US_ASCII));
        }
        depot.get(RECORD).expect(404);
    }

    @Test
    void aFolderThatCannotBeListedStopsNeitherRecordsNorOtherFiles() throws Exception {
        upload(depot, PHOTO, BYTES).expect(200);
        depot.close();
        Files.createFile(dir.resolve("depot-1/files/000"));
        start();
        depot.put(RECORD + "-2", "{}").expect(200);
        assertArrayEquals(BYTES, download(depot, PHOTO).body());
        eventually(
                "it is counted",
                () -> depot.get("/v1/status").json().get("kept_files").asInt() == 1);
    }

    @Test
    void aReplicaStartsAndSavesRecordsThoughItsWholeFolderOfFilesIsUnreadable() throws Exception {
        depot.close();
        Path files = dir.resolve("depot-1/files");
        Files.delete(files);
        Files.createFile(files);
        start();
        depot.put(RECORD, "{}").expect(200);
        assertTrue(upload(depot, PHOTO, BYTES).status() >= 500);
        depot.get("/v1/backup").expect(503);

        Files.delete(files);
        upload(depot, PHOTO, BYTES).expect(200);
        assertArrayEquals(BYTES, download(depot, PHOTO).body());
    }

    @Test
    void aRottenChunkIsNeverSentAndIsReportedByTheStatusABackupAndVerify() throws Exception {
        upload(depot, PHOTO, BYTES).expect(200);
        flipInKeptCopy(700_000);

        InputStream begun = TestServer.HTTP
                .send(request(depot, PHOTO).build(), HttpResponse.BodyHandlers.ofInputStream())
                .body();
        assertArrayEquals(Arrays.copyOf(BYTES, 524_288), begun.readNBytes(524_288));
        assertEquals(
                503,
                download(depot, PHOTO + "?timeout=200ms", "Range", "bytes=700000-")
                        .statusCode());
        assertRange("bytes=1000000-", 1_000_000, 1_500_000);
        assertEquals(1, depot.get("/v1/status").json().get("damaged_files").asInt());
        assertTrue(depot.get("/v1/backup?timeout=200ms").expect(503).text().contains("is damaged"));
        BackupReader backup = backup("?allow_damaged_files=true&timeout=200ms");
        assertEquals(1, backup.readToEnd().size());
        assertEquals(1, backup.filesRead());
        depot.close();
        assertThrows(IOException.class, begun::read);
        try (DataFolder folder = DataFolder.open(dir.resolve("depot-1"), "depot-1")) {
            Verification found = Verification.of(folder, _ -> {}, _ -> {});
            assertEquals(1, found.problems().size());
            assertEquals(1, found.files());
        }
        start();
        upload(depot, RECORD + "/files/again", BYTES).expect(200);
        assertArrayEquals(BYTES, download(depot, PHOTO).body());
    }

    private void flipInKeptCopy(int offset) throws Exception {
        eventually("it is kept", () -> stored("depot-1").toString().contains(".kept"));
        try (var copy = new RandomAccessFile(stored("depot-1").getFirst().toFile(), "rw")) {
            copy.seek(offset);
            int sound = copy.read();
            copy.seek(offset);
            copy.write(sound ^ 1);
        }
    }

    private void assertRange(String range, int from, int until) throws Exception {
        HttpResponse<byte[]> part = download(depot, PHOTO, "Range", range);
        assertEquals(206, part.statusCode());
        assertEquals("bytes " + from + "-" + (until - 1) + "/1500000", header(part, "Content-Range"));
        assertArrayEquals(Arrays.copyOfRange(BYTES, from, until), part.body());
    }

    private TestServer train(String name) throws Exception {
        TestServer train = TestServer.train(dir, name, depot.listenAddress());
        train.get("/v1/status?wait_for=current").expect(200);
        return train;
    }

    private BackupReader backup() throws Exception {
        return backup("");
    }

    private BackupReader backup(String query) throws Exception {
        return new BackupReader(
                new ByteArrayInputStream(download(depot, "/v1/backup" + query).body()), _ -> {});
    }

    private List<Path> stored(String replica) {
        return FileTrees.children(dir.resolve(replica).resolve("files")).stream()
                .flatMap(child -> Files.isDirectory(child) ? FileTrees.children(child).stream() : Stream.of(child))
                .toList();
    }

    private Socket beginUpload(long length, String... headerLines) throws IOException {
        var socket = new Socket(depot.httpAddress().host(), depot.httpAddress().port());
        socket.getOutputStream()
                .write(("PUT " + PHOTO + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + length + "\r\n"
                                + String.join("", headerLines) + "\r\n")
                        .getBytes(US_ASCII));
        return socket;
    }

    private static Answer upload(TestServer server, String path, byte[] bytes, String... headers) throws Exception {
        return server.send(request(server, path, headers).PUT(HttpRequest.BodyPublishers.ofByteArray(bytes)));
    }

    private static HttpResponse<byte[]> download(TestServer server, String path, String... headers) throws Exception {
        return TestServer.HTTP.send(request(server, path, headers).build(), HttpResponse.BodyHandlers.ofByteArray());
    }

    private static HttpRequest.Builder request(TestServer server, String path, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(server.uri(path));
        return headers.length == 0 ? request : request.headers(headers);
    }

    private static String header(HttpResponse<?> response, String name) {
        return response.headers().firstValue(name).orElse("");
    }

    private static byte[] randomBytes(int size) {
        byte[] bytes = new byte[size];
        new SplittableRandom(size).nextBytes(bytes);
        return bytes;
    }
}
