package tideline.simulator.scripted.files;

import static java.time.Duration.ofSeconds;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import tideline.files.content.CopyName;
import tideline.files.content.FileId;
import tideline.files.host.FileSettings;
import tideline.files.link.DepotRanking;
import tideline.files.link.FileReply.Outcome;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.simulator.scripted.Script;
import tideline.simulator.world.FileClients;
import tideline.simulator.world.FileConvergence;
import tideline.simulator.world.Machine;
import tideline.sync.model.Role;
import tideline.sync.wire.ExtensionMessage;

/** The words for cases about files. Beneath them, every copy that a replica gives up is audited. */
abstract class FileScript extends Script {
    static final FileSettings SETTINGS = new FileSettings(3, 1 << 30, RangeSet.NONE, 10_000);

    /** Gives a short grace period to the machines that have no settings of their own, and lets them all meet. */
    void begin() {
        fleet.machines().stream()
                .filter(machine -> machine.fileSettings().equals(FileSettings.DEFAULT))
                .forEach(machine -> machine.keepFilesAs(SETTINGS));
        fleet.converge();
        fleet.runFor(ofSeconds(3));
    }

    byte[] randomBytes(int count) {
        byte[] bytes = new byte[count];
        fleet.random().nextBytes(bytes);
        return bytes;
    }

    FileId upload(Machine machine, String id, byte[] bytes) {
        List<Optional<FileId>> answer = new ArrayList<>();
        fleet.clients().files().upload(machine, new Key("notes", id), bytes, answer::add);
        fleet.runUntil(() -> !answer.isEmpty());
        return answer.getFirst().orElseThrow();
    }

    /** Also waits until the depots have made their copies. */
    FileId uploadAndSend(Machine machine, String id, byte[] bytes) {
        FileId file = upload(machine, id, bytes);
        runUntilSent(machine);
        fleet.runFor(ofSeconds(2));
        return file;
    }

    void runUntilSent(Machine machine) {
        fleet.runUntil(() -> machine.isUp() && machine.files().status().unsentFiles() == 0);
    }

    Outcome read(Machine machine, FileId file, String writer) {
        List<Outcome> answer = new ArrayList<>();
        fleet.clients().files().read(machine, file, writer, answer::add);
        fleet.runUntil(() -> !answer.isEmpty());
        return answer.getFirst();
    }

    boolean isOnPeer(Machine machine, FileId file) {
        List<Boolean> answer = new ArrayList<>();
        machine.loop().run(() -> machine.files().checkOnPeer(file, answer::add));
        fleet.runUntil(() -> !answer.isEmpty());
        return answer.getFirst();
    }

    void attach(Machine machine, String id, FileId file) {
        fleet.clients().write(machine, List.of(FileClients.attach(new Key("notes", id), file)));
        fleet.runUntil(fleet.clients()::allAnswered);
    }

    void delete(Machine machine, String id) {
        save(machine, Op.DELETE, Merge.KEEP, id);
    }

    /** The depots, in the order in which they keep the file. */
    List<Machine> ranked(FileId file) {
        List<String> depots = fleet.machinesThatAre(Role.DEPOT).stream()
                .map(Machine::toString)
                .toList();
        return DepotRanking.of(file.group(), depots).stream().map(fleet::at).toList();
    }

    int soundCopies(FileId file) {
        return fleet.clients().files().audit().soundKeepersOf(file).size();
    }

    List<FileId> filesAt(Machine machine) {
        return machine.fileFolder().copies().map(CopyName::id).toList();
    }

    /** Counts the bytes of the messages about files that cross this machine's links from now on. */
    LongSupplier meter(Machine machine) {
        long[] bytes = {0};
        fleet.network().eavesdrop((from, to, message) -> {
            if ((from == machine || to == machine) && message instanceof ExtensionMessage aboutFiles) {
                bytes[0] += aboutFiles.body().length;
            }
        });
        return () -> bytes[0];
    }

    @Override
    public void finish() {
        super.finish();
        new FileConvergence(fleet).require();
    }
}
