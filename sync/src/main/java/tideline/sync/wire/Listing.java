package tideline.sync.wire;

import static java.util.Comparator.comparingLong;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.clock.Clock;

/**
 * All that the roster says about one name. Two listings of a name merge to the same result in any order.
 *
 * <p>A name normally has one disk. Earlier disks stay listed until a later one is restored, because their contacts
 * must answer its roll call. Two live copies of one replica have a disk each, of the same generation.
 *
 * @param disks the latest generation first
 * @param retiredAt the {@link Member#sequence} of the name's last retirement, or 0. A disk with no later edition is retired.
 */
public record Listing(String name, List<Member> disks, long retiredAt) {
    private static final int MOST_DISKS = 8;

    /** An earlier release passes an edition on without the flags that it does not know, and that copy must not win. */
    private static final Comparator<Member> LATEST_EDITION_FIRST = comparingLong(Member::sequence)
            .thenComparing(Member::mayMeetAny)
            .thenComparing(Member::hasNeighbours)
            .thenComparingLong(member -> hashOf(member::writeTo))
            .reversed();

    private static final Comparator<Member> LATEST_DISK_FIRST =
            comparingLong(Member::generation).thenComparingLong(Member::disk).reversed();

    public static Listing of(String name, Member... disks) {
        return new Listing(name, List.of(disks), 0);
    }

    public Listing merge(Listing other) {
        List<Member> all = Stream.concat(disks.stream(), other.disks.stream())
                .sorted(LATEST_EDITION_FIRST)
                .toList();
        List<Member> latest = all.stream()
                .filter(each -> editionAmong(all, each.disk()).orElseThrow().equals(each))
                .distinct()
                .toList();
        long restored = latest.stream()
                .filter(Member::isRestored)
                .mapToLong(Member::generation)
                .max()
                .orElse(0);
        List<Member> kept = latest.stream()
                .filter(each -> each.generation() >= restored)
                .sorted(LATEST_DISK_FIRST)
                .limit(MOST_DISKS)
                .toList();
        return new Listing(name, kept, Math.max(retiredAt, other.retiredAt));
    }

    public Optional<Member> disk(long id) {
        return editionAmong(disks, id);
    }

    /** The disks of the latest generation that are not retired. */
    public List<Member> current() {
        return disks.stream()
                .filter(each -> each.generation() == disks.getFirst().generation() && !isRetired(each))
                .toList();
    }

    public boolean isRetired(Member disk) {
        return disk.sequence() < retiredAt;
    }

    public boolean isRetired() {
        return retiredAt > 0 && current().isEmpty();
    }

    /** That of the latest edition of any disk, or of the retirement. */
    public long sequence() {
        return disks.stream().mapToLong(Member::sequence).reduce(retiredAt, Math::max);
    }

    /** The sequence of the retirement, or of an edition that belongs to no boot if that is later. */
    public long givenUpAt() {
        return disks.stream()
                .filter(disk -> disk.bootId() == 0)
                .mapToLong(Member::sequence)
                .reduce(retiredAt, Math::max);
    }

    /** Whether the latest edition is that of a depot's {@link Member#bootId}, and no retirement has followed. */
    public boolean wasLastEditedBy(long bootId) {
        long latest = sequence();
        return bootId != 0 && disks.stream().anyMatch(disk -> disk.bootId() == bootId && disk.sequence() == latest);
    }

    public long hash() {
        return hashOf(this::writeTo);
    }

    public void writeTo(FieldWriter out) {
        out.value(1, to -> to.string(name)).groups(2, disks, Member::writeTo).number(3, retiredAt);
    }

    public static Listing readFrom(FieldReader in) {
        return new Listing(
                in.value(1, Clock::readWriter),
                in.groups(2, MOST_DISKS, Member::readFrom),
                in.numberUpTo(3, Member.MOST));
    }

    private static Optional<Member> editionAmong(List<Member> members, long disk) {
        return members.stream().filter(each -> each.disk() == disk).findFirst();
    }

    private static long hashOf(Consumer<FieldWriter> fields) {
        var bytes = new ByteWriter();
        fields.accept(new FieldWriter(bytes));
        UUID hash = UUID.nameUUIDFromBytes(bytes.toBytes());
        return hash.getLeastSignificantBits() ^ hash.getMostSignificantBits();
    }
}
