package tideline.server.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.FileTrees;
import tideline.server.TestServer;
import tideline.server.disk.CopyDetector.Place;

class CopyDetectorTest {
    private static final String RECORD = "/v1/records/defects/D1";

    @TempDir
    Path dir;

    @Test
    void aFolderThatWasCopiedBackAnswersOnlyOnceItHasCaughtUp() throws Exception {
        try (var depot = TestServer.depot(dir, "depot")) {
            depot.call("PUT", RECORD, "{\"severity\":1}").expect(200);
            catchUp(depot);
            FileTrees.copy(dir.resolve("train"), dir.resolve("old"));
            depot.call("PUT", RECORD, "{\"severity\":5}").expect(200);
            catchUp(depot);
            try (var restarted = TestServer.train(dir, "train", "127.0.0.1:1")) {
                assertEquals("offline", restarted.get(RECORD).expect(200).header("Tideline-State"));
            }

            FileTrees.delete(dir.resolve("train"));
            FileTrees.copy(dir.resolve("old"), dir.resolve("train"));

            for (int start = 0; start < 2; start++) {
                try (var old = TestServer.train(dir, "train", "127.0.0.1:1")) {
                    assertEquals("restoring", old.get(RECORD).expect(503).header("Tideline-State"));
                }
            }
            catchUp(depot);
            try (var restarted = TestServer.train(dir, "train", "127.0.0.1:1")) {
                assertTrue(restarted.get(RECORD).expect(200).text().contains("\"severity\":5"));
            }
        }
    }

    @Test
    void aCopyThatWasWrittenOverTheExistingFilesIsDetected() throws Exception {
        var copies = new CopyDetector(dir);
        assertFalse(copies.wasCopied(), "an older release left no mark");
        copies.renew();
        byte[] earlier = Files.readAllBytes(dir.resolve("place"));
        // The kernel's clock for files moves only every few milliseconds.
        Thread.sleep(50);
        copies.renew();
        assertFalse(copies.wasCopied());

        Files.write(dir.resolve("place"), earlier);

        assertTrue(copies.wasCopied());
    }

    @Test
    void aCopyThatWasTakenDuringTheLastRunIsDetected() throws Exception {
        Path place = dir.resolve("depot/log/place");
        byte[] whileRunning;
        try (var _ = TestServer.depot(dir, "depot")) {
            whileRunning = Files.readAllBytes(place);
        }

        Files.write(place, whileRunning);

        assertTrue(new CopyDetector(place.getParent()).wasCopied());
    }

    @Test
    void aFolderWithNoSuchRecordIsToldByAFileThatIsOlderThanItsBirthUntilItHasRun() throws Exception {
        var copies = new CopyDetector(Files.createDirectory(dir.resolve("log")));
        Path store = Files.createDirectory(dir.resolve("store"));
        Files.write(store.resolve("IDENTITY"), new byte[1]);
        Path current = Files.write(store.resolve("CURRENT"), new byte[1]);
        assertFalse(copies.wasCopied());
        Instant birth = ((FileTime) Files.getAttribute(current, "creationTime")).toInstant();

        Files.setLastModifiedTime(current, FileTime.from(birth.minus(Duration.ofMillis(100))));

        assumeFalse(
                Files.getAttribute(current, "creationTime").equals(Files.getLastModifiedTime(current)), "no births");
        assertTrue(copies.wasCopied());
        Files.delete(current);
        Files.write(current, new byte[1]);
        assertFalse(copies.wasCopied());
    }

    @ParameterizedTest
    @ValueSource(strings = {"memo", "000000000001.log"})
    void aCopyFromTheLastRunIsToldByAFileOlderThanItsBirthWhenPutBackOverTheFolder(String replaced) throws Exception {
        Path log = Files.createDirectory(dir.resolve("log"));
        Path current = Files.write(Files.createDirectory(dir.resolve("store")).resolve("CURRENT"), new byte[1]);
        // The kernel's clock for files moves only every few milliseconds.
        Thread.sleep(50);
        Path file = Files.write(log.resolve(replaced), new byte[1]);
        assertFalse(new CopyDetector(log).wasCopied());

        Files.setLastModifiedTime(file, Files.getLastModifiedTime(current));

        assumeFalse(Files.getAttribute(file, "creationTime").equals(Files.getLastModifiedTime(file)), "no births");
        assertTrue(new CopyDetector(log).wasCopied());
        Files.delete(current);
        Files.write(current, new byte[1]);
        assertFalse(new CopyDetector(log).wasCopied(), "it has run since");
    }

    /** Its two times are then equal, as they are where there is no time of birth. */
    @Test
    void aCopyIsDetectedThoughItsFileWasWrittenAsItWasBornAndGotTheSameInode() throws Exception {
        Path place = Files.createFile(dir.resolve("place"));
        FileTime birth = (FileTime) Files.getAttribute(place, "creationTime");
        long earlierNanos = birth.to(TimeUnit.NANOSECONDS) - 1_000_000_000;
        long inode = (Long) Files.getAttribute(place, "unix:ino");
        Files.write(
                place, ChecksummedFile.toBytes(new ByteWriter().fixedLong(inode).fixedLong(earlierNanos)));

        Files.setLastModifiedTime(place, birth);

        assertTrue(new CopyDetector(dir).wasCopied());
    }

    @Test
    void aFolderWithNoStoreEitherIsToldByItsMemo() throws Exception {
        Path log = Files.createDirectory(dir.resolve("log"));
        Path memo = Files.write(log.resolve("memo"), new byte[1]);
        assertFalse(new CopyDetector(log).wasCopied());

        Files.setLastModifiedTime(memo, FileTime.from(Instant.now().minus(Duration.ofHours(1))));

        assumeFalse(Files.getAttribute(memo, "creationTime").equals(Files.getLastModifiedTime(memo)), "no births");
        assertTrue(new CopyDetector(log).wasCopied());
    }

    @Test
    void onlyWhatAFileSystemKeepsStableCounts() {
        assertTrue(new Place(1, 20).differsFrom(new Place(1, 10), "ext4"));
        assertTrue(new Place(2, 0).differsFrom(new Place(1, 0), "ext3"));
        assertFalse(new Place(2, 10).differsFrom(new Place(1, 10), "overlay"));
        assertFalse(new Place(2, 20).differsFrom(new Place(1, 10), "fuse.sshfs"));
    }

    private void catchUp(TestServer depot) throws Exception {
        try (var train = TestServer.train(dir, "train", depot.listenAddress())) {
            train.get(RECORD + "?wait_for=current&timeout=60s").expect(200);
        }
    }
}
