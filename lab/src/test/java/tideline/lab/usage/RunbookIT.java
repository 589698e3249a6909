package tideline.lab.usage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tideline.base.disk.FileTrees;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.sync.model.Role;
import tideline.testkit.link.LinkProxy;

/** The runbook's procedures that wipe a disk or bring records back, step by step, while every replica's clients go on writing. */
class RunbookIT extends BusyFleet {
    private final ReplicaSpec first = fleet.spec("depot-1", Role.DEPOT);
    private final ReplicaSpec second = fleet.spec("depot-2", Role.DEPOT);
    private final ReplicaProcess depot = fleet.add(dialling(first, second));
    private final ReplicaProcess other = fleet.add(dialling(second, first));
    private final ReplicaProcess train = fleet.add(dialling(fleet.spec("train-1", Role.TRAIN), first, second));

    RunbookIT() throws IOException {}

    @Test
    void noProcedureLosesAConfirmedWrite() throws Exception {
        startUnderLoad(depot, other, train);
        replace(depot);
        replace(train);
        goBackByWayOfABackup(depot);
        retire(train, other);
        retire(depot, other);

        assertNothingLostAt(other);
    }

    @Test
    void undoingAMistakeBringsBackWhatItDeletedAndKeepsWhatCameSince() throws Exception {
        startUnderLoad(depot, other, train);
        awaitWritesAt(depot);
        untilSynced(depot);
        List<String> mistaken =
                saved.stream().filter(id -> id.startsWith("depot-1")).limit(10).toList();
        Path backup = fleet.folder().resolve("backup");
        tideline("backup", backup, "--url", depot.api().url());
        tideline("verify", backup);
        for (String id : mistaken) {
            depot.api().call("DELETE", "/v1/records/defects/" + id, "");
        }

        Path old = fleet.folder().resolve("old");
        tideline("restore", backup, "--data", old);
        tideline(
                "import",
                exportInIsolation("depot-1", Role.DEPOT, old),
                "--url",
                depot.api().url());

        assertNothingLostAt(other);
    }

    @Test
    void anUnsentWriteThatIsDestroyedInTheLogNeedsNoOperator() throws Exception {
        startUnderLoad(depot, other, train);
        untilSynced(train);
        linksOf(train).forEach(LinkProxy::cut);
        destroyAnUnsentWrite();
        linksOf(train).forEach(LinkProxy::heal);

        train.start();

        untilSynced(train);
        assertEquals(200, train.api().get("/v1/records/photos/P1").status());
        assertNothingLostAt(other);
    }

    @Test
    void givingUpADestroyedWriteKeepsThoseThatFollowedIt() throws Exception {
        startUnderLoad(depot, other, train);
        untilSynced(train);
        linksOf(train).forEach(LinkProxy::cut);
        destroyAnUnsentWrite();
        FileTrees.delete(train.spec().data().resolve("outbox"));
        linksOf(train).forEach(LinkProxy::heal);
        train.start();
        awaitWritesAt(train);
        assertEquals("restoring", train.api().get("/v1/status").state());

        assertEquals(0, train.stop());
        Path printed = Files.writeString(
                fleet.folder().resolve("saved.ndjson"),
                tideline("salvage", train.spec().data()));
        train.start();
        tideline("accept-loss", "--url", train.api().url());
        tideline("import", printed, "--url", train.api().url());
        assertEquals(0, train.stop());
        FileTrees.delete(train.spec().data().resolve("salvage"));
        train.start();

        assertNothingLostAt(other);
    }

    @Test
    void aTrainThatHasCrashedSinceAnEarlierStopIsNotWiped() throws Exception {
        startUnderLoad(depot, other, train);
        untilSynced(train);
        assertTrue(passesTheTestForAWipe(train));
        train.start();
        untilSynced(train);
        linksOf(train).forEach(LinkProxy::cut);
        awaitWritesAt(train);
        train.kill();

        if (passesTheTestForAWipe(train)) {
            train.wipe();
        }

        linksOf(train).forEach(LinkProxy::heal);
        train.start();
        assertNothingLostAt(other);
    }

    /** Stops it, and reads as much of its log as the runbook's own command would show. */
    private static boolean passesTheTestForAWipe(ReplicaProcess replica) throws Exception {
        Matcher command = Pattern.compile(
                        "`journalctl -u tideline( -f)? -n ([0-9]+)`.*?`(handed over.*?)`", Pattern.DOTALL)
                .matcher(ruleOf("**Before you wipe a disk**"));
        assertTrue(command.find());
        int linesBefore = Files.readAllLines(replica.spec().logFile()).size();
        if (replica.isRunning()) {
            assertEquals(0, replica.stop());
        }
        List<String> lines = Files.readAllLines(replica.spec().logFile());
        int linesAtCommand = command.group(1) == null ? lines.size() : linesBefore;
        return lines.stream()
                .skip(Math.max(0, linesAtCommand - Integer.parseInt(command.group(2))))
                .anyMatch(line -> line.contains(command.group(3)));
    }

    /** It is so large that a place well before the end of the log can only be a part of it. */
    private void destroyAnUnsentWrite() throws Exception {
        byte[] photo = new byte[700_000];
        new SplittableRandom(1).nextBytes(photo);
        train.api()
                .call(
                        "PUT",
                        "/v1/records/photos/P1",
                        "{\"jpeg\":\"" + Base64.getEncoder().encodeToString(photo) + "\"}");
        awaitWritesAt(train);
        train.kill();
        Path segment = FileTrees.children(train.spec().data().resolve("log")).stream()
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(segment);
        int end = bytes.length;
        while (bytes[end - 1] == 0) {
            end--;
        }
        Arrays.fill(bytes, end - 304_096, end - 300_000, (byte) 0);
        Files.write(segment, bytes);
    }

    private void goBackByWayOfABackup(ReplicaProcess replica) throws Exception {
        Path backup = fleet.folder().resolve("backup");
        untilSynced(replica);
        tideline("backup", backup, "--url", replica.api().url());
        stopAndWipe(replica);
        tideline("restore", backup, "--data", replica.spec().data());
        replica.start();
        untilSynced(replica);
    }
}
