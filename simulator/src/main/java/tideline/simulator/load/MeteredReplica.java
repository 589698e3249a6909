package tideline.simulator.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.log.Log;
import tideline.log.LogLimits;
import tideline.log.outbox.Outbox;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.sync.Replica;
import tideline.sync.commit.GroupCommitter;
import tideline.sync.host.Host;
import tideline.sync.host.Hypervisor;
import tideline.sync.host.Processors;
import tideline.sync.host.Revocations;
import tideline.sync.host.Signatures;
import tideline.sync.host.Storage;
import tideline.sync.metadata.ReplicaMetadata;
import tideline.sync.metadata.SavedForks;
import tideline.sync.metadata.SavedState;
import tideline.sync.model.ReplicaSettings;
import tideline.sync.model.Role;
import tideline.sync.model.SyncTuning;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;
import tideline.sync.wire.Membership;
import tideline.testkit.MemoryDisk;

/** One replica: the shipped protocol, log and outbox, on a {@link MeteredLoop}. */
final class MeteredReplica implements Processors, Signatures {
    /** The delay of every link. Nodes cannot affect each other sooner, so each runs this long by itself. */
    static final long LATENCY_MICROS = 10_000;

    private record Letter(MeteredReplica to, long atMicros, Runnable arrival) {}

    final String name;
    final Role role;
    final String certificate;
    final MeteredLoop loop = new MeteredLoop();
    final MapOnlyStore store = new MapOnlyStore();
    private final List<Letter> letters = new ArrayList<>();
    final Replica replica;
    private final SplittableRandom clients;

    /** @param roster has this replica's own entry, so it starts as a member of a fleet that was founded earlier */
    MeteredReplica(
            String name,
            Role role,
            List<String> peers,
            List<Listing> roster,
            Function<String, MeteredReplica> at,
            long seed) {
        this.name = name;
        this.role = role;
        clients = new SplittableRandom(~seed);
        var lineage = new Lineage();
        var limits = LogLimits.of(Duration.ofHours(6).toMillis(), 1L << 36);
        var files = new MemoryDisk();
        Disk disk = new CountingDisk(files);
        Log log = Log.open(disk, lineage, limits);
        metadataOf(name, peers, roster).save(files);
        Outbox outbox = Outbox.open(new MemoryDisk(), lineage, limits.segmentBytes());
        var settings =
                new ReplicaSettings(name, role, name, peers, "railway").withTuning(SyncTuning.DEFAULT.withScrubRate(0));
        var host = new Host(
                loop,
                this,
                Hypervisor.NONE,
                4L << 30,
                (address, listener) -> new MeteredConnection(this, at.apply(address), listener),
                Revocations.NONE,
                () -> this,
                new SplittableRandom(seed),
                event -> loop.costs.count(event));
        replica = Replica.open(
                settings, host, new Storage(disk, lineage, log, outbox, store, List.of(), new MemoryDisk()));
        certificate = certificateOf(name);
        loop.schedule(new SplittableRandom(seed).nextInt(500), replica::start);
    }

    private static ReplicaMetadata metadataOf(String name, List<String> peers, List<Listing> roster) {
        Member own = roster.stream()
                .filter(each -> each.name().equals(name))
                .findFirst()
                .orElseThrow()
                .disks()
                .getFirst();
        var state = new SavedState(
                new SavedState.OwnDisk(own, List.of(), false, 0),
                SavedState.Losses.NONE,
                roster,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                false);
        return new ReplicaMetadata(
                new Membership(Membership.Stage.COMMITTED, "railway", List.of()),
                peers.stream()
                        .map(peer -> new ReplicaMetadata.Contact(peer, peer))
                        .toList(),
                ClockMap.EMPTY,
                List.of(),
                ClockMap.EMPTY,
                "",
                state,
                SavedForks.NONE);
    }

    static Listing listingOf(String name, Role role, List<String> peers) {
        boolean isDepot = role == Role.DEPOT;
        List<String> sorted = peers.stream().sorted().toList();
        return Listing.of(
                name,
                new Member(
                        role,
                        name.hashCode() * 0x9e3779b97f4a7c15L,
                        1,
                        MeteredLoop.EPOCH_MILLIS - 1,
                        0,
                        true,
                        false,
                        false,
                        2,
                        certificateOf(name),
                        isDepot ? List.of() : sorted,
                        isDepot ? sorted : List.of(),
                        true,
                        false));
    }

    static String certificateOf(String name) {
        return "%032x CN=Tideline authority".formatted(name.hashCode() * 0x9e3779b97f4a7c15L);
    }

    /** At random moments, as clients do. */
    void writeUntil(long endMillis, int writesPerSecond) {
        loop.schedule((long) (clients.nextExponential() * 1_000 / writesPerSecond), () -> {
            if (loop.nowMillis() < endMillis) {
                var edit =
                        new Edit(Op.PATCH, Merge.LATEST, new Key("own", name), List.of(Field.of("n", "1")), List.of());
                replica.write(List.of(edit), _ -> {});
                writeUntil(endMillis, writesPerSecond);
            }
        });
    }

    void post(MeteredReplica to, Runnable arrival) {
        letters.add(new Letter(to, loop.nowMicros() + LATENCY_MICROS, arrival));
    }

    /** Between two rounds, when no replica is running. */
    void deliverLetters() {
        letters.forEach(letter -> letter.to().loop.beside(letter.atMicros(), letter.arrival()));
        letters.clear();
    }

    /** Stand-in writers have no links, so they need a part that a replica hands out to nobody. */
    GroupCommitter committer() {
        try {
            var field = Replica.class.getDeclaredField("committer");
            field.setAccessible(true);
            return (GroupCommitter) Objects.requireNonNull(field.get(replica));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("a replica has no committer", e);
        }
    }

    @Override
    public int count() {
        return 4;
    }

    @Override
    public long usedMillis() {
        return 0;
    }

    @Override
    public Signer self() {
        return new Signer(name, role);
    }

    @Override
    public Signature sign(byte[] statement) {
        return new Signature(new ByteWriter().string(name).string(role.name()).toBytes(), new byte[64]);
    }

    @Override
    public String labelOf(byte[] certificate) {
        return "";
    }

    @Override
    public boolean isFromAuthority(byte[] certificate) {
        return true;
    }

    @Override
    public Signer verify(byte[] statement, Signature signature) {
        var in = new ByteReader(signature.certificate());
        return new Signer(in.string(), Role.valueOf(in.string()));
    }

    private final class CountingDisk implements Disk {
        private final Disk disk;

        CountingDisk(Disk disk) {
            this.disk = disk;
        }

        /** Such a file is read only at a start, and there is no restart here. So it is counted and dropped. */
        @Override
        public void replace(String file, byte[] contents) {
            if (file.startsWith("memo") || file.startsWith("roster")) {

                loop.costs.savedBytes += contents.length;
            } else {
                disk.replace(file, contents);
            }
        }

        @Override
        public File open(String file) {
            return disk.open(file);
        }

        @Override
        public @Nullable File openToRead(String file) {
            return disk.openToRead(file);
        }

        @Override
        public List<String> list() {
            return disk.list();
        }

        @Override
        public void rename(String from, String to) {
            disk.rename(from, to);
        }

        @Override
        public void delete(String file) {
            disk.delete(file);
        }

        @Override
        public void syncFolder() {
            disk.syncFolder();
        }

        @Override
        public long usableBytes() {
            return disk.usableBytes();
        }

        @Override
        public int sectorBytes() {
            return disk.sectorBytes();
        }
    }
}
