package tideline.sync.snapshot.staging;

import java.util.List;
import java.util.stream.Stream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.base.disk.Disk;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.model.Role;
import tideline.sync.wire.Peer;

/** The certificates of the trains that have added to the staged transfer. They outlive a restart, as it does. On the loop. */
final class ContributingTrains {
    private static final String FILE = "incoming-trains";

    private final Environment env;
    private List<String> certificates;
    private List<String> saved;
    private boolean isSaving;

    ContributingTrains(Environment env) {
        this.env = env;
        saved = ChecksummedFile.parse(env.storage().disk().readIfAble(FILE), in -> in.list(ByteReader::string))
                .orElse(List.of());
        certificates = saved;
    }

    void note(Peer source) {
        if (source.role() == Role.TRAIN && !certificates.contains(source.certificate())) {
            certificates = Stream.concat(certificates.stream(), Stream.of(source.certificate()))
                    .toList();
            saveIfDue();
        }
    }

    /** A train that was linked without TLS has an empty one, which nobody can revoke and which is not saved. */
    List<String> certificates() {
        return certificates;
    }

    void clear() {
        certificates = List.of();
    }

    boolean isAnyRevoked() {
        return certificates.stream().anyMatch(env.host().revocations()::isRevoked);
    }

    void saveIfDue() {
        List<String> saving =
                certificates.stream().filter(each -> !each.isEmpty()).toList();
        if (!isSaving && !saving.equals(saved)) {
            isSaving = true;
            env.runRetryable(Lane.UPKEEP, "saving who has added to a transfer", () -> save(saving), isDone -> {
                isSaving = false;
                saved = isDone ? saving : saved;
            });
        }
    }

    private void save(List<String> saving) {
        Disk disk = env.storage().disk();
        if (saving.isEmpty()) {
            disk.delete(FILE);
        } else {
            disk.replace(FILE, ChecksummedFile.toBytes(new ByteWriter().list(saving, (each, out) -> out.string(each))));
        }
    }
}
