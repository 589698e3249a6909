package tideline.sync.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;
import tideline.sync.host.DiskRoom;
import tideline.sync.wire.UpstreamLag;

/**
 * Remembers that a depot has a backlog, where not even the {@link MemoRoom} can be written. A full file system that copies on
 * write still deletes. So each known depot has two empty files, and deleting the second says so. For one thread at a time.
 *
 * <p>That names no write. So it comes back as a relayed claim that no write meets, which lasts until that depot has been
 * heard, here or by a linked depot.
 */
final class BacklogMarks {
    private static final String KNOWN = "depot-known-";
    private static final String LEVEL = "depot-level-";

    private final Disk disk;

    /** The depots whose files this run has seen to. */
    private Set<String> inPlace = new TreeSet<>();

    BacklogMarks(Disk disk) {
        this.disk = disk;
    }

    /** For those that the memo knows of. */
    static List<Claim> claimsOn(Disk disk, ReplicaMetadata saved) {
        List<String> files = disk.list();
        return depotsIn(saved).stream()
                .filter(name -> files.contains(file(KNOWN, name)) && !files.contains(file(LEVEL, name)))
                .map(name -> new Claim(
                        Claim.Kind.RELAYED, new Claim.Holder(name, 0, ""), ClockMap.of(List.of(UpstreamLag.UNNAMED))))
                .toList();
    }

    /** These could not be saved. */
    void mark(List<Claim> claims) {
        List<String> names = claims.stream()
                .filter(claim -> claim.kind().isOfDepot())
                .map(claim -> claim.holder().name())
                .toList();
        if (!names.isEmpty()) {
            names.forEach(inPlace::remove);
            DiskRoom.suffices(() -> {
                names.forEach(name -> disk.delete(file(LEVEL, name)));
                disk.syncFolder();
            });
        }
    }

    /** This has been saved, and says all that any mark did. */
    void clear(ReplicaMetadata saved) {
        Set<String> names = depotsIn(saved);
        if (!names.equals(inPlace) && DiskRoom.suffices(() -> makeFilesFor(names))) {
            inPlace = names;
        }
    }

    /** In such an order that neither a crash nor a lack of room leaves a mark. */
    private void makeFilesFor(Set<String> names) {
        List<String> files = disk.list();
        List<String> lacking = names.stream()
                .filter(name -> !files.contains(file(KNOWN, name)) || !files.contains(file(LEVEL, name)))
                .toList();
        for (String prefix : List.of(KNOWN, LEVEL)) {
            List<String> wanted = names.stream()
                    .filter(name -> !lacking.contains(name))
                    .map(name -> file(prefix, name))
                    .toList();
            files.stream()
                    .filter(file -> file.startsWith(prefix) && !wanted.contains(file))
                    .forEach(disk::delete);
        }
        for (String prefix : lacking.isEmpty() ? List.<String>of() : List.of(LEVEL, KNOWN)) {
            lacking.forEach(name -> disk.open(file(prefix, name)).close());
            disk.syncFolder();
        }
    }

    private static Set<String> depotsIn(ReplicaMetadata metadata) {
        return new TreeSet<>(Stream.concat(
                        metadata.depots().stream().map(ReplicaMetadata.KnownDepot::name),
                        metadata.contacts().stream().map(ReplicaMetadata.Contact::name))
                .toList());
    }

    /** A name comes from a peer, and may be anything. */
    private static String file(String prefix, String depot) {
        return prefix + UUID.nameUUIDFromBytes(depot.getBytes(UTF_8));
    }
}
