package tideline.lab.usage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import tideline.base.disk.FileTrees;
import tideline.lab.fleet.ReplicaProcess;
import tideline.lab.fleet.ReplicaSpec;
import tideline.server.certs.RevocationFiles;
import tideline.sync.model.Role;
import tideline.testkit.link.LinkProxy;

/** The runbook's procedures that issue and revoke certificates, step by step, while every replica's clients go on writing. */
class RunbookCertificatesIT extends BusyFleet {
    private final Path authority = fleet.folder().resolve("certs");

    RunbookCertificatesIT() throws IOException {}

    @Test
    void noProcedureLosesAConfirmedWrite() throws Exception {
        tideline("certs", "init", "--dir", authority, "--fleet", "railway");
        ReplicaSpec first = certified("depot-1", Role.DEPOT);
        ReplicaSpec second = certified("depot-2", Role.DEPOT);
        ReplicaProcess depot = fleet.add(dialling(first, second));
        ReplicaProcess other = fleet.add(dialling(second, first));
        ReplicaProcess train = fleet.add(dialling(certified("train-1", Role.TRAIN), first, second));
        startUnderLoad(depot, other, train);

        rotate(depot);
        ReplicaProcess added = seed(dialling(certified("train-2", Role.TRAIN), first, second), depot);
        takeBackFromAThief(train, other);
        replaceDepot(depot, other);
        retire(added, other);
        revoke(added, other);

        assertNothingLostAt(other);
    }

    /** As in "Replacing a depot", it has lost the lists that it had learnt. Here it has no peer to learn them from, either. */
    @Test
    void aDepotWithANewTlsFolderStillRefusesATrainThatWasRevokedElsewhere() throws Exception {
        tideline("certs", "init", "--dir", authority, "--fleet", "railway");
        ReplicaSpec first = certified("depot-1", Role.DEPOT);
        ReplicaSpec second = certified("depot-2", Role.DEPOT);
        ReplicaProcess other = fleet.add(first);
        ReplicaProcess depot = fleet.add(dialling(second, first));
        ReplicaProcess stolen = fleet.add(dialling(certified("train-1", Role.TRAIN), second));
        fleet.startAll();
        untilSynced(stolen);
        stolen.kill();
        revoke(stolen, other);
        while (revokedAt(depot) == 0) {
            Thread.sleep(100);
        }

        assertEquals(0, depot.stop());
        issue("depot-2");
        other.kill();
        for (String name : RevocationFiles.NAMES) {
            Files.delete(depot.spec().data().resolve(name));
        }
        depot.start();

        stolen.start();
        stolen.api().call("PUT", "/v1/records/defects/forged", "{}");
        while (!stolen.api().status().toString().contains("is revoked")) {
            assertEquals(
                    404,
                    depot.api()
                            .send("GET", "/v1/records/defects/forged?allow_partial=true", new byte[0])
                            .status());
            Thread.sleep(100);
        }
    }

    private void rotate(ReplicaProcess replica) throws Exception {
        issue(replica.spec().name());
        while (!Files.readString(replica.spec().logFile()).contains("reloaded certificates")) {
            Thread.sleep(100);
        }
    }

    private ReplicaProcess seed(ReplicaSpec spec, ReplicaProcess source) throws Exception {
        Path backup = fleet.folder().resolve("backup");
        untilSynced(source);
        tideline("backup", backup, "--url", source.api().url());
        tideline("restore", backup, "--data", spec.data(), "--name", spec.name());
        ReplicaProcess train = fleet.add(spec);
        startUnderLoad(train);
        untilSynced(train);
        return train;
    }

    /** It has writes that no depot got. */
    private void takeBackFromAThief(ReplicaProcess train, ReplicaProcess depot) throws Exception {
        linksOf(train).forEach(LinkProxy::cut);
        awaitWritesAt(train);
        train.kill();
        revoke(train, depot);

        Path copy = Files.move(train.spec().data(), fleet.folder().resolve("stolen"));
        issue(train.spec().name());
        linksOf(train).forEach(LinkProxy::heal);
        train.start();
        untilSynced(train);
        tideline(
                "import",
                exportInIsolation(train.spec().name(), Role.TRAIN, copy),
                "--url",
                depot.api().url());
    }

    private void replaceDepot(ReplicaProcess depot, ReplicaProcess other) throws Exception {
        untilSynced(depot);
        stopAndWipe(depot);
        revoke(depot, other);
        issue(depot.spec().name());
        depot.start();
        untilSynced(depot);
    }

    private void revoke(ReplicaProcess replica, ReplicaProcess depot) throws Exception {
        int before = revokedAt(depot);
        tideline("certs", "revoke", "--dir", authority, replica.spec().name());
        copy(authority.resolve("revoked.pem"), tlsOf(depot.spec().name()));
        while (revokedAt(depot) == before) {
            Thread.sleep(100);
        }
    }

    private static int revokedAt(ReplicaProcess depot) throws Exception {
        return depot.api().status().get("revoked_certificates").asInt();
    }

    private ReplicaSpec certified(String name, Role role) throws Exception {
        issue(name);
        return fleet.spec(name, role).withFlags("--tls", tlsOf(name).toString(), "--fleet", "railway");
    }

    private void issue(String name) throws Exception {
        tideline("certs", "issue", "--dir", authority, name);
        for (Path file : FileTrees.children(authority.resolve(name))) {
            copy(file, Files.createDirectories(tlsOf(name)));
        }
    }

    private Path tlsOf(String name) {
        return fleet.folder().resolve(name + "-tls");
    }

    private static void copy(Path file, Path folder) throws IOException {
        Files.copy(file, folder.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
    }
}
