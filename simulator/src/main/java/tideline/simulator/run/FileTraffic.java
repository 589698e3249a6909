package tideline.simulator.run;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tideline.files.content.CopyName;
import tideline.files.content.FileId;
import tideline.files.host.FileSettings;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.range.RangeSet;
import tideline.record.range.Scope;
import tideline.simulator.world.Clients;
import tideline.simulator.world.FileAudit;
import tideline.simulator.world.FileClients;
import tideline.simulator.world.FileConvergence;
import tideline.simulator.world.Fleet;
import tideline.simulator.world.Machine;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.Role;

/** Uploads and reads files, and copies, moves and removes their references, anywhere in a fleet. Now and then a copy rots. A mixed fleet is upgraded meanwhile, one replica at a time. */
final class FileTraffic {
    private static final String COLLECTION = "photos";

    private static final int RECORDS = 6;
    private static final int LONGEST_GAP_MILLIS = 1_500;

    private final Fleet fleet;
    private final RandomGenerator random;
    private final List<byte[]> uploaded = new ArrayList<>();
    private final Set<FileId> rotted = new HashSet<>();

    FileTraffic(Fleet fleet) {
        this.fleet = fleet;
        this.random = fleet.random();
    }

    /** Adds half of the records that have files. */
    static Scope widen(Scope scope) {
        return Scope.parse(Stream.concat(scope.texts().stream(), Stream.of(COLLECTION + "/P0..P2"))
                .toList());
    }

    /** Also lets the depots meet, since the first would otherwise rightly take itself for the only one. */
    void prepare() {
        int copies = random.nextInt(2, 4);
        long graceMillis = random.nextBoolean() ? 1_000 : 10_000;
        for (Machine machine : fleet.machines()) {
            boolean prefetches = machine.settings().role() == Role.TRAIN && random.nextBoolean();
            machine.keepFilesAs(new FileSettings(
                    copies,
                    random.nextBoolean() ? 5_000 : 1 << 20,
                    prefetches ? RangeSet.parse(List.of(COLLECTION)) : RangeSet.NONE,
                    graceMillis));
        }
        fleet.converge();
        fleet.runFor(Duration.ofSeconds(2));
    }

    void runUntilStopOf(Nemesis nemesis) {
        nemesis.later(random.nextInt(LONGEST_GAP_MILLIS), () -> {
            Machine machine = fleet.anyMachine();
            if (machine.isUp() && isOld(machine)) {
                machine.restartSpeaking(ProtocolVersions.NEWEST);
            } else if (machine.isUp()) {
                actAt(machine);
            }
            runUntilStopOf(nemesis);
        });
    }

    /** Once the records have converged. */
    void finish() {
        fleet.machines().stream()
                .filter(FileTraffic::isOld)
                .forEach(machine -> machine.restartSpeaking(ProtocolVersions.NEWEST));
        fleet.converge();
        new FileConvergence(fleet).require();
    }

    private static boolean isOld(Machine machine) {
        return machine.settings().linkVersion() < ProtocolVersions.APPLICATIONS;
    }

    private void actAt(Machine machine) {
        switch (random.nextInt(10)) {
            case 0, 1, 2 -> upload(machine);
            case 3, 4 ->
                machine.loop()
                        .run(() -> anyReferencedAt(machine)
                                .forEach(id -> fleet.clients().files().read(machine, id, null, _ -> {})));
            case 5, 6 -> machine.loop().run(() -> copyReference(machine));
            case 7, 8 -> fleet.clients().write(machine, List.of(anyDeletionAt(machine)));
            default -> rot(machine);
        }
    }

    private void upload(Machine machine) {
        Key key = anyKey();
        if (!machine.scope().contains(key)) {
            return;
        }
        if (uploaded.isEmpty() || random.nextInt(3) > 0) {
            byte[] bytes = new byte[random.nextInt(1 + random.nextInt(8_000))];
            random.nextBytes(bytes);
            uploaded.add(bytes);
        } else {
            uploaded.add(pick(uploaded));
        }
        fleet.clients()
                .files()
                .upload(
                        machine,
                        key,
                        uploaded.getLast(),
                        id -> fleet.tell(() -> machine + " uploads " + id + " to " + key));
    }

    /** A deletion in the same batch may make this a move, which no scan need ever see at rest. */
    private void copyReference(Machine machine) {
        for (FileId id : anyReferencedAt(machine)) {
            fleet.tell(() -> machine + " copies a reference to " + id);
            fleet.clients()
                    .write(
                            machine,
                            List.of(
                                    anyDeletionAt(machine),
                                    Clients.allowedAt(machine, FileClients.attach(anyKey(), id))));
        }
    }

    private void rot(Machine machine) {
        List<CopyName> copies = machine.fileFolder()
                .copies()
                .filter(copy -> copy.kind().isWhole() && copy.id().sizeBytes() > 0 && !rotted.contains(copy.id()))
                .toList();
        if (!copies.isEmpty()) {
            CopyName copy = pick(copies);
            fleet.tell(() -> "%s rots at %s".formatted(copy, machine));
            rotted.add(copy.id());
            machine.rot(copy, random.nextLong(copy.id().sizeBytes() + copy.id().lengthOf(FileId.HASH_LIST)));
        }
    }

    /** One or none. */
    private List<FileId> anyReferencedAt(Machine machine) {
        List<FileId> ids = List.copyOf(FileAudit.referencedAt(machine));
        return ids.isEmpty() ? ids : List.of(pick(ids));
    }

    private Edit anyDeletionAt(Machine machine) {
        return Clients.allowedAt(machine, new Edit(Op.DELETE, Merge.KEEP, anyKey(), List.of(), List.of()));
    }

    private Key anyKey() {
        return new Key(COLLECTION, "P" + random.nextInt(RECORDS));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
