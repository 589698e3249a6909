package tideline.sync.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tideline.sync.metadata.SpareMarks.NEW_CERTIFICATE;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;
import tideline.sync.host.DiskRoom;
import tideline.sync.wire.Message.Awaiting.Run;
import tideline.sync.wire.UpstreamLag;

/**
 * Remembers that a depot has a backlog, where not even the {@link MemoRoom} can be written. A full file system that copies on
 * write still deletes. So each known depot has two empty files, and deleting the second says so. The name
 * of any other is {@linkplain NameCode spelt} by deleting spare ones. For one thread at a time.
 *
 * <p>That names no write. So it comes back as a relayed claim that no write meets, which lasts until that depot has been
 * heard, here or by a linked depot.
 */
final class BacklogMarks {
    private static final String KNOWN = "depot-known-";
    private static final String LEVEL = "depot-level-";

    private final Disk disk;

    /** The depots whose files this run has seen to. Null until it has, and once any may have been deleted. */
    private @Nullable Set<String> inPlace;

    BacklogMarks(Disk disk) {
        this.disk = disk;
    }

    static List<Claim> claimsOn(Disk disk, ReplicaMetadata saved) {
        List<String> files = disk.list();
        int spare = new SpareMarks(disk).read();
        boolean areCertificatesTrue = (spare & NEW_CERTIFICATE) == 0;
        var unknown = new NameCode(spare & ~NEW_CERTIFICATE);
        Stream<Claim> ofKnown = depotsIn(saved).stream()
                .filter(name -> files.contains(file(KNOWN, name)) && !files.contains(file(LEVEL, name)))
                .map(name -> claimBy(name, areCertificatesTrue ? certificateIn(saved, name) : ""));
        return Stream.concat(ofKnown, unknown.bits() == 0 ? Stream.of() : Stream.of(claimBy(unknown.standIn(), "")))
                .toList();
    }

    /** These could not be saved, so the disk still says that. */
    void mark(List<Claim> claims, ReplicaMetadata saved) {
        List<Claim.Holder> holders = claims.stream()
                .filter(claim -> claim.kind().isOfDepot())
                .map(Claim::holder)
                .toList();
        if (holders.isEmpty()) {
            return;
        }
        inPlace = null;
        List<String> files = disk.list();
        Set<String> known = depotsIn(saved);
        known.removeIf(name -> !files.contains(file(KNOWN, name)));
        DiskRoom.suffices(() -> {
            holders.forEach(holder -> mark(holder, known.contains(holder.name()), saved));
            disk.syncFolder();
        });
    }

    private void mark(Claim.Holder holder, boolean hasFiles, ReplicaMetadata saved) {
        var spare = new SpareMarks(disk);
        if (hasFiles) {
            // The revocation of a certificate that this depot has left behind must not end the claim.
            spare.set(holder.certificate().equals(certificateIn(saved, holder.name())) ? 0 : NEW_CERTIFICATE);
            disk.delete(file(LEVEL, holder.name()));
        } else {
            spare.set(NameCode.of(holder.name()).bits());
        }
    }

    /** This has been saved, and says all that any mark did. */
    void clear(ReplicaMetadata saved) {
        Set<String> names = depotsIn(saved);
        if (!names.equals(inPlace)
                && DiskRoom.suffices(() -> {
                    makeFilesFor(names);
                    new SpareMarks(disk).clear();
                })) {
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

    private static String certificateIn(ReplicaMetadata metadata, String name) {
        return metadata.depots().stream()
                .filter(depot -> depot.name().equals(name))
                .map(ReplicaMetadata.KnownDepot::certificate)
                .findFirst()
                .orElse("");
    }

    private static Claim claimBy(String depot, String certificate) {
        return new Claim(
                Claim.Kind.RELAYED,
                new Claim.Holder(depot, Run.FORGOTTEN, certificate),
                ClockMap.of(List.of(UpstreamLag.UNNAMED)));
    }

    /** A name comes from a peer, and may be anything. */
    private static String file(String prefix, String depot) {
        return prefix + UUID.nameUUIDFromBytes(depot.getBytes(UTF_8));
    }
}
