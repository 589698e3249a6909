package tideline.sync.roster;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tideline.base.Invariant;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaEvent;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;

/**
 * This replica's own entry in the roster, and the stage that its disk has reached.
 *
 * <pre>
 * from             to               when
 * (an empty disk)  JOINING
 * JOINING          RESTORED         it becomes bootstrapped
 * CALLING          BOOTSTRAPPED_CALLING    it becomes bootstrapped
 * BOOTSTRAPPED_CALLING    RESTORED         it holds every answer, or the name's earlier disks are retired
 * JOINING          CALLING          the name turns out to have had another disk; this takes a new disk id
 * RESTORED         CALLING          the disk proves to be old; this takes a new disk id
 * any              CALLING          the hypervisor says that the machine has gone back; this takes a new disk id
 * any              RESTORED         an operator accepts the loss, or all who called the disk old are revoked
 * </pre>
 */
public final class OwnEntry {
    private enum Stage {
        JOINING,
        CALLING,
        BOOTSTRAPPED_CALLING,
        RESTORED
    }

    private static final int MOST_ACCUSERS = 16;

    private final Environment env;
    private final Roster roster;
    private long bootId;
    private final NavigableSet<String> contacts = new TreeSet<>();
    private final NavigableSet<String> metAddresses = new TreeSet<>();

    /** The certificates of the peers that have shown a restored disk to be old. Empty if the call has another cause. */
    private final NavigableSet<String> accusers = new TreeSet<>();

    // Two live copies of one replica would outbid each other for ever, so each rival is outbid only once in a boot.
    private final Set<Long> outbidDisks = new HashSet<>();
    private final Set<Long> outbidBootIds = new HashSet<>();
    private boolean hasOutbidOwnDisk;
    private boolean hasCalled;

    private boolean hasHeardFromPeers;

    private Stage stage = Stage.JOINING;
    private long disk;
    private long joiningId;
    private long vmGeneration;
    private long generation = 1;
    private int featureLevel;
    private String certificate = "";
    private Member entry;

    /**
     * @param saved null for a disk that is empty or may be old
     * @param bootId this boot's {@link tideline.sync.wire.Message.Hello#instance}
     */
    public OwnEntry(
            Environment env,
            Roster roster,
            @Nullable Member saved,
            List<String> savedAccusers,
            long joiningId,
            long bootId) {
        this.env = env;
        this.roster = roster;
        this.joiningId = joiningId;
        vmGeneration = env.vmGeneration();
        this.bootId = env.isDepot() ? bootId : 0;
        disk = saved == null || saved.isStandIn() ? env.host().random().nextLong() : saved.disk();
        if (saved != null) {
            stage = saved.isCalling()
                    ? saved.isBootstrapped() ? Stage.BOOTSTRAPPED_CALLING : Stage.CALLING
                    : saved.isBootstrapped() ? Stage.RESTORED : Stage.JOINING;
            generation = Math.max(1, saved.generation());

            certificate = saved.certificate();
            featureLevel = saved.featureLevel();
            contacts.addAll(env.isDepot() ? List.of() : saved.contacts());
            accusers.addAll(savedAccusers);
            metAddresses.addAll(saved.metAddresses());
            metAddresses.retainAll(env.settings().peers());
        }
        entry = describe(saved == null ? 0 : saved.sequence());
        review();
    }

    /** As it was last published. */
    public Member entry() {
        return entry;
    }

    public List<String> accusers() {
        return List.copyOf(accusers);
    }

    /** The id that this disk had until its first roll call. It is 0 outside that call. */
    public long joiningId() {
        return joiningId;
    }

    public boolean isBootstrapped() {
        return stage == Stage.BOOTSTRAPPED_CALLING || stage == Stage.RESTORED;
    }

    /** Whether it has yet to learn if its name has had another disk. */
    public boolean isJoining() {
        return stage == Stage.JOINING;
    }

    public boolean isCalling() {
        return stage == Stage.CALLING || stage == Stage.BOOTSTRAPPED_CALLING;
    }

    public boolean isRestored() {
        return stage == Stage.RESTORED;
    }

    /** Whether an operator has retired this name before, and so accepted that its last writes may turn up late. */
    public boolean followsRetirement() {
        return roster.listingOf(env.name()).retiredAt() > 0;
    }

    /** Reacts to what the roster now says of this name. */
    public void review() {
        boolean hasRival = rivals().stream().anyMatch(rival -> !isRestored() || rival.generation() >= generation);
        if (sharesDiskId() || (hasRival && isRestored() && !hasCalled)) {
            openCall();
        } else if (hasRival && isJoining()) {
            joiningId = disk;
            openCall();
        } else if (stage == Stage.BOOTSTRAPPED_CALLING && !hasRival) {
            stage = Stage.RESTORED;
        }
        if (!accusers.isEmpty() && accusers.stream().allMatch(env.host().revocations()::isRevoked)) {
            stage = Stage.RESTORED;
        }
        publish(false);
    }

    public void becomeBootstrapped() {
        Invariant.require(!isBootstrapped(), "a disk that is %s becomes level", stage);
        stage = isCalling() ? Stage.BOOTSTRAPPED_CALLING : Stage.RESTORED;
        review();
    }

    public void endRestoring() {
        stage = Stage.RESTORED;
        publish(false);
    }

    /** The operator has spoken for this call, even if an earlier boot opened it, so a live copy must not at once cause another. */
    public void giveUp() {
        hasCalled |= isCalling();
        endRestoring();
    }

    /** A peer with this certificate has shown that the name has made writes which this disk lacks. */
    public void proveOld(String accuser) {
        boolean restsOnAccusers = isRestored() || !accusers.isEmpty();
        if (!isCalling()) {
            openCall();
        }
        if (restsOnAccusers && accusers.size() < MOST_ACCUSERS) {
            accusers.add(accuser);
        }
        publish(false);
    }

    /**
     * For a listing that a depot does not take from a train. A later disk of this name that the depots have all forgotten would
     * hide this one from the train, whose roll calls would then wait for the dead disk for ever. A disk that is joining must not
     * outbid it, since only a rival of its own generation or later could still make it call.
     */
    public void noteLaterDisks(Listing news, String accuser) {
        if (isJoining() || !news.name().equals(env.name())) {
            return;
        }
        for (Member other : news.disks()) {
            if (isUnbeaten(other) && other.generation() <= TrainsNews.HIGHEST_COUNT) {
                boolean isSuccessor = other.generation() > generation
                        && !roster.listingOf(env.name()).isRetired(other);
                outbid(other);
                if (isSuccessor && isRestored() && !hasCalled) {
                    proveOld(accuser);
                }
                publish(false);
            }
        }
    }

    /** Begins a roll call if the machine has gone back to a saved state, whose disk may be old. */
    public void reviewVmGeneration() {
        long present = env.vmGeneration();
        if (present != vmGeneration) {
            vmGeneration = present;
            env.reviewRunningClock();
            env.report(new ReplicaEvent.Reverted());
            disownBoot();
            accusers.clear();
            openCall();
            publish(false);
        }
    }

    /** The one that the stage takes account of. */
    public long vmGeneration() {
        return vmGeneration;
    }

    /** For a machine that was reverted with its memory, and so may have lost writes that this very boot announced. */
    public void disownBoot() {
        bootId = 0;
    }

    /** For a name that has had another disk, though the roster does not say so. */
    public void noteNameIsKnown() {
        if (stage == Stage.JOINING && !followsRetirement()) {
            openCall();
            publish(false);
        }
    }

    /** See {@link Member#featureLevel}. */
    public void supportFeatureLevel(int level) {
        if (level != featureLevel) {
            featureLevel = level;
            publish(true);
        }
    }

    /** For a depot that has been out of touch. No retirement that was made meanwhile then covers what it announces. */
    public void renew() {
        publish(true);
    }

    public void noteHeardFromPeers() {
        if (!hasHeardFromPeers) {
            hasHeardFromPeers = true;
            publish(true);
        }
    }

    public void noteCertificate(String label) {
        boolean isNews = !label.equals(certificate);
        certificate = label;
        publish(isNews);
    }

    public void addContact(String name) {
        if (!env.isDepot() && contacts.size() < Member.MOST_CONTACTS && contacts.add(name)) {
            publish(true);
        }
    }

    /** Whether some disk of this name has found a member at this address, so that the roster has that member. */
    public boolean hasMetMemberAt(String address) {
        return metAddresses.contains(address)
                || roster.listingOf(env.name()).disks().stream()
                        .anyMatch(each -> each.metAddresses().contains(address));
    }

    /** Records the listed addresses that are known to be members', here or in the entry of an earlier disk. */
    public void noteMembersAt(List<String> addresses) {
        boolean isNews = false;
        for (String address : env.settings().peers()) {
            if (metAddresses.size() < Member.MOST_CONTACTS
                    && (addresses.contains(address) || hasMetMemberAt(address))) {
                isNews |= metAddresses.add(address);
            }
        }
        if (isNews) {
            publish(true);
        }
    }

    public void dropContacts(Collection<String> names) {
        if (contacts.removeAll(names)) {
            publish(true);
        }
    }

    /** The name's other disks, unless they are retired. */
    private List<Member> rivals() {
        Listing listing = roster.listingOf(env.name());
        return listing.disks().stream()
                .filter(other -> other.disk() != disk && !listing.isRetired(other) && !isOwnFirstEntry(other))
                .toList();
    }

    /** Had the news of the retirement come first, this disk would have kept that entry, and held no roll call. */
    private boolean isOwnFirstEntry(Member other) {
        return other.disk() == joiningId && !other.isBootstrapped() && !other.isCalling() && followsRetirement();
    }

    /** A later edition of this disk at another stage may be from before a crash. A second one comes from a live copy. */
    private boolean sharesDiskId() {
        boolean isOutbid = !isRestored()
                && roster.listingOf(env.name()).disk(disk).orElse(null) instanceof Member listed
                && listed.sequence() > entry.sequence()
                && (listed.isBootstrapped() != isBootstrapped() || listed.isCalling() != isCalling());
        boolean isRepeated = isOutbid && hasOutbidOwnDisk;
        hasOutbidOwnDisk ^= isOutbid;
        return isRepeated;
    }

    /** Answers that were given before now say nothing of what this disk lacks, so the call needs a new id. */
    private void openCall() {
        disk = env.host().random().nextLong() ^ env.reverts().salt();
        stage = Stage.CALLING;
        hasCalled = true;
    }

    private boolean isUnbeaten(Member other) {
        return other.disk() != disk && other.generation() >= generation;
    }

    private void outbid(Member other) {
        generation = Math.min(Member.MOST, other.generation() + (outbidDisks.add(other.disk()) ? 1 : 0));
    }

    /** @param isChanged whether something has changed here that a clone's edition need not show */
    private void publish(boolean isChanged) {
        Listing listing = roster.listingOf(env.name());

        for (Member other : listing.disks()) {
            if (isUnbeaten(other)) {
                outbid(other);
            }
        }
        if (isRestored()) {
            accusers.clear();
            joiningId = 0;
        }
        Member listed = listing.disk(disk).orElse(null);
        if (listed != null && listed.sequence() > entry.sequence() && !env.isDepot()) {
            // This disk may be an old image, and have forgotten these.
            listed.contacts().stream()
                    .limit(Member.MOST_CONTACTS - contacts.size())
                    .forEach(contacts::add);
        }
        if (isChanged || listed == null || listing.isRetired(listed) || !says(listed)) {
            long earlier = Math.max(entry.sequence(), listing.sequence());
            entry = describe(0).after(Math.max(earlier, env.loop().wallMillis()), bootId);
            roster.merge(Listing.of(env.name(), entry));
            env.changed();
        } else {
            entry = describe(listed.sequence());
        }
    }

    private boolean says(Member listed) {
        return (listed.bootId() == bootId || !outbidBootIds.add(listed.bootId()))
                && listed.role() == env.settings().role()
                && listed.generation() >= generation
                && listed.isBootstrapped() == isBootstrapped()
                && listed.isCalling() == isCalling()
                && (listed.mayMeetAny() || !mayMeetAny())
                && (listed.hasNeighbours() || !env.settings().hasNeighbours())
                && listed.contacts().containsAll(contacts);
    }

    /** A proxy or a DNS name may take a train to a depot that it has never met, and that alone hears of it. */
    private boolean mayMeetAny() {
        return env.isDepot() || !env.settings().peers().isEmpty();
    }

    private Member describe(long sequence) {
        return new Member(
                env.settings().role(),
                disk,
                generation,
                sequence,
                bootId,
                isBootstrapped(),
                isCalling(),
                env.isDepot() && !isBootstrapped() && !hasHeardFromPeers,
                featureLevel,
                certificate,
                List.copyOf(contacts),
                List.copyOf(metAddresses),
                mayMeetAny(),
                env.settings().hasNeighbours());
    }
}
