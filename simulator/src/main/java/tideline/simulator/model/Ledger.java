package tideline.simulator.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.TickRanges;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Write;
import tideline.record.merge.RecordState;
import tideline.record.range.Scope;
import tideline.sync.model.Role;

/** The simulator's own record of every write ever made, which no crash or wipe can touch. */
public final class Ledger {
    /** Here alone a reverted machine may give one tag to two writes. Its records are left to {@code Revert} to judge. */
    public static final String FORKED_COLLECTION = "forked";

    /** @param past all that its replica showed when it was made */
    private record Entry(Write write, String writer, WriteSet past) {}

    /** What a reissued copy shares with its original. */
    private record Content(long stamp, Op op, Merge merge, Key key, List<Field> fields) {
        Content(Write write) {
            this(write.stamp(), write.op(), write.merge(), write.key(), write.fields());
        }
    }

    private final List<Entry> entries = new ArrayList<>();
    private final Map<String, WriteSet> sentAsStored = new HashMap<>();
    private final Map<Tag, Integer> numbers = new HashMap<>();
    private final Map<Long, Clock> clocks = new HashMap<>();

    /** For each logged write, what a map claims by naming it as a head. */
    private final Map<Tag, WriteSet> ancestries = new HashMap<>();

    private final Set<Write> secondWrites = new HashSet<>();
    private WriteSet givenUp = WriteSet.EMPTY;
    private final Set<String> acceptors = new HashSet<>();
    private WriteSet destroyed = WriteSet.EMPTY;

    /** Each reissued write, together with its copies. */
    private final Map<Content, WriteSet> reissued = new HashMap<>();

    private WriteSet onSecondDisk = WriteSet.EMPTY;
    private WriteSet onDepot = WriteSet.EMPTY;
    private WriteSet loggedByDepot = WriteSet.EMPTY;
    private final Map<Integer, WriteSet> passedDrafts = new HashMap<>();
    private WriteSet settled = WriteSet.EMPTY;
    private WriteSet heldWithoutOutbox = WriteSet.EMPTY;

    /** Notes writes that are about to be logged. If the disk refuses them, their tags are free again. */
    public void propose(List<Write> writes, String writer, WriteSet shown) {
        WriteSet past = shown;
        for (Write write : writes) {
            if (ancestries.containsKey(write.tag())) {
                noteFork(write, past);
                past = past.plus(numberOf(write.tag()));
                continue;
            }
            noteIfCopy(write);
            numbers.put(write.tag(), entries.size());
            entries.add(new Entry(write, writer, past));
            past = past.plus(entries.size() - 1);
        }
    }

    /** Notes the writes that came while a draft was being made. Its writes follow them, but have not read them. */
    public void notePassed(List<Write> drafted, WriteSet passed) {
        drafted.forEach(write -> passedDrafts.put(numberOf(write.tag()), passed));
    }

    /** The part of a write's past that it has read. */
    public WriteSet readBy(int number) {
        return pastOf(number).minus(passedDrafts.getOrDefault(number, WriteSet.EMPTY));
    }

    public void opened(Clock clock) {
        Clock known = clocks.putIfAbsent(clock.id(), clock);
        Violation.unless(known == null || known.equals(clock), "%s and %s share an id", known, clock);
    }

    /** Notes a write that was found in a log, and returns its number. */
    public int logged(Write write, String by) {
        int number = numberOf(write);
        Tag tag = write.tag();
        if (!ancestries.containsKey(tag)) {
            String writer = entries.get(number).writer();
            Violation.unless(writer.equals(by), "%s was sent before %s had it on disk", tag, writer);
            List<Tag> before = tag.tick() > 1 ? List.of(new Tag(tag.clock(), tag.tick() - 1)) : parentsOf(tag);
            ancestries.put(tag, claimedBy(before).plus(number));
        }
        return number;
    }

    /**
     * For a write that a damaged log says it had. If the power went just after that commit, and the damage came before the next
     * start, no audit has read it there. Nobody was told of it, and it counts as destroyed until some disk has it again.
     */
    public void loggedUnseen(Tag last, String by, Lineage lineage) {
        if (wasLogged(last) || !numbers.containsKey(last) || !lineage.knows(last.clock())) {
            return;
        }
        opened(lineage.require(last.clock()));
        long tick = last.tick();
        while (tick > 1 && !wasLogged(new Tag(last.clock(), tick - 1))) {
            tick--;
        }
        for (; tick <= last.tick(); tick++) {
            destroyed = destroyed.plus(logged(write(numberOf(new Tag(last.clock(), tick))), by));
        }
    }

    /** Notes that a disk has come to hold writes that it did not hold before. */
    public void reachedDisk(WriteSet writes, String name, Role role) {
        destroyed = destroyed.isEmpty() ? destroyed : destroyed.minus(withCopies(writes));
        onDepot = role == Role.DEPOT ? onDepot.plus(writes) : onDepot;
        WriteSet fresh = writes.minus(onSecondDisk);
        onSecondDisk = onSecondDisk.plus(fresh.minus(writtenBy(name, fresh)));
    }

    /** Likewise for a scoped train's outbox. That lets a settled write go without asking again, so it brings none back. */
    public void reachedScopedOutbox(WriteSet writes, String name) {
        WriteSet stillDestroyed = destroyed.minus(withCopies(needingParcels(writes)));
        reachedDisk(writes, name, Role.TRAIN);
        destroyed = stillDestroyed;
    }

    /** @param mayBeOnlyDepot whether it may rightly take itself for the fleet's only depot */
    public void loggedByDepot(WriteSet writes, boolean mayBeOnlyDepot) {
        settled = settled.plus(mayBeOnlyDepot ? writes : writes.within(loggedByDepot));
        loggedByDepot = loggedByDepot.plus(writes);
    }

    /** The writes that two depots' disks have logged at some time, or a fleet's only depot. */
    public WriteSet settled() {
        return settled;
    }

    /** A member that has lost its outbox hands these on without saying if they are settled. */
    public void noteHeldWithoutOutbox(WriteSet writes) {
        heldWithoutOutbox = heldWithoutOutbox.plus(writes);
    }

    /** Those of some writes whose holder must keep their parcels. */
    public WriteSet needingParcels(WriteSet held) {
        return held.minus(settled).minus(heldWithoutOutbox);
    }

    /** The writes that some peer of their writer's has had, durably, at some time. */
    public WriteSet onSecondDisk() {
        return onSecondDisk;
    }

    /** The writes that some depot has had, durably, at some time. */
    public WriteSet onDepot() {
        return onDepot;
    }

    /** The number of a write, which must be just what its origin made. */
    public int numberOf(Write write) {
        int number = numberOf(write.tag());
        Write made = entries.get(number).write();
        Violation.unless(
                made.equals(write) || secondWrites.contains(write), "%s was made, but %s turned up", made, write);
        return number;
    }

    public int numberOf(Tag tag) {
        Integer number = numbers.get(tag);
        if (number == null) {
            throw new Violation("nobody made " + tag);
        }
        return number;
    }

    public Write write(int number) {
        return entries.get(number).write();
    }

    public WriteSet pastOf(int number) {
        return givenUp.isEmpty()
                ? entries.get(number).past()
                : entries.get(number).past().minus(givenUp);
    }

    /** A blind write follows all that its replica had ever shown, and not only what it shows now. */
    public void notePast(int number, WriteSet needs) {
        Entry entry = entries.get(number);
        entries.set(
                number, new Entry(entry.write(), entry.writer(), entry.past().plus(needs)));
    }

    /** Whether the write has been seen in a log or an outbox. */
    public boolean wasLogged(Tag tag) {
        return ancestries.containsKey(tag);
    }

    /** Every write that has been made so far. */
    public WriteSet all() {
        return WriteSet.of(IntStream.range(0, entries.size()));
    }

    /**
     * @param struck what a disk had before a fault took data from it
     * @param left what all the disks have afterwards
     */
    public void noteFault(WriteSet struck, WriteSet left) {
        destroyed = destroyed.plus(withCopies(struck)).minus(withCopies(left));
    }

    /** The writes of which a fault took the last copy, under any tag, and which no backup or message has brought back. */
    public WriteSet destroyed() {
        return destroyed;
    }

    /** Adds the reissued copies of these writes, and the originals of those that are copies. */
    public WriteSet withCopies(WriteSet writes) {
        return reissued.values().stream().filter(writes::overlaps).reduce(writes, WriteSet::plus);
    }

    /** An operator has accepted the loss of these, so later writes may be shown without them. */
    public void giveUp(WriteSet lost) {
        givenUp = givenUp.plus(lost);
    }

    public WriteSet givenUp() {
        return givenUp;
    }

    public void noteLossAcceptedAt(String replica) {
        acceptors.add(replica);
    }

    /** By name, since a copy of a disk takes the command's effects with it. */
    public boolean wasLossAcceptedAt(String replica) {
        return acceptors.contains(replica);
    }

    public WriteSet writtenBy(String writer, WriteSet among) {
        return WriteSet.of(
                among.numbers().filter(number -> entries.get(number).writer().equals(writer)));
    }

    public WriteSet claimedBy(ClockMap map) {
        return claimedBy(map.heads());
    }

    /** What the writes add up to when they are merged in the order in which they were made. */
    public SortedMap<Key, RecordState> fold(WriteSet writes) {
        SortedMap<Key, RecordState> records = new TreeMap<>(StoreContents.KEY_ORDER);
        writes.numbers()
                .mapToObj(number -> entries.get(number).write())
                .filter(write -> !isForked(write.key()))
                .forEach(write -> records.merge(write.key(), RecordState.of(write), RecordState::merge));
        return records;
    }

    /** Those of the writes that are to records within a scope. */
    public WriteSet within(Scope scope, WriteSet writes) {
        return scope.isAll()
                ? writes
                : WriteSet.of(writes.numbers()
                        .filter(number -> scope.contains(write(number).key())));
    }

    /** All that a block stands for, whether or not it has their rows. */
    public WriteSet coveredBy(TickRanges ranges) {
        return WriteSet.union(IntStream.range(0, ranges.size())
                .mapToObj(index -> coveredBy(ranges, index))
                .toList());
    }

    /** Likewise, of one of its clocks. */
    public WriteSet coveredBy(TickRanges ranges, int index) {
        return WriteSet.of(LongStream.rangeClosed(ranges.firstTick(index), ranges.lastTick(index))
                .mapToInt(tick -> numberOf(new Tag(ranges.clock(index), tick))));
    }

    /** Whether a store's records are what these writes add up to, as far as readers can tell. */
    public boolean addUpTo(WriteSet writes, SortedMap<Key, RecordState> records) {
        return StoreContents.visible(fold(writes))
                .equals(StoreContents.visible(records).stream()
                        .filter(record -> !isForked(record.key()))
                        .toList());
    }

    /** Fails, and names the first few writes that are not, unless all of {@code part} is in {@code whole}. */
    public void requireWithin(WriteSet part, WriteSet whole, String problem) {
        WriteSet outside = part.minus(whole);
        if (!outside.isEmpty()) {
            List<String> first = outside.numbers()
                    .limit(3)
                    .mapToObj(entries::get)
                    .map(entry -> entry.writer() + ":" + entry.write().tag())
                    .toList();
            throw new Violation("%s (%d, from %s)".formatted(problem, outside.size(), first));
        }
    }

    /** A fork is a clock that went on beyond the tick that a successor names. */
    public void countForks(MilestoneCounts milestones) {
        for (Clock clock : clocks.values()) {
            boolean forked = clock.parents().stream()
                    .anyMatch(parent -> ancestries.containsKey(new Tag(parent.clock(), parent.tick() + 1)));
            milestones.add(Milestone.FORK, forked ? 1 : 0);
            milestones.add(Milestone.FORK_JOINED, clock.parents().size() > 1 ? 1 : 0);
        }
    }

    /**
     * Either write may stand for the tag, so only what both followed must be shown before it. Two copies of one disk that
     * reissue the same parcel make the very same write, which is no fork.
     */
    private void noteFork(Write second, WriteSet past) {
        int number = numberOf(second.tag());
        Entry first = entries.get(number);
        Violation.unless(
                first.write().equals(second) || (isForked(first.write().key()) && isForked(second.key())),
                "tag %s names a second write",
                second.tag());
        secondWrites.add(second);
        entries.set(
                number, new Entry(first.write(), first.writer(), first.past().within(past)));
    }

    /** Only a write that an operator has given up, or whose clock follows such a write, may be reissued. */
    private void noteIfCopy(Write write) {
        if (givenUp.isEmpty()) {
            return;
        }
        var content = new Content(write);
        WriteSet originals = WriteSet.of(IntStream.range(0, entries.size())
                .filter(number -> write(number).stamp() == write.stamp()
                        && content.equals(new Content(write(number)))
                        && ancestries
                                .getOrDefault(write(number).tag(), WriteSet.EMPTY)
                                .overlaps(givenUp)));
        if (!originals.isEmpty()) {
            reissued.merge(content, originals.plus(entries.size()), WriteSet::plus);
        }
    }

    public static boolean isForked(Key key) {
        return key.collection().equals(FORKED_COLLECTION);
    }

    private List<Tag> parentsOf(Tag first) {
        Clock clock = clocks.get(first.clock());
        if (clock == null) {
            throw new Violation(first + " was logged without its clock");
        }
        return clock.parents();
    }

    private WriteSet claimedBy(List<Tag> heads) {
        List<WriteSet> claims = new ArrayList<>(heads.size());
        for (Tag head : heads) {
            WriteSet ancestry = ancestries.get(head);
            if (ancestry == null) {
                throw new Violation(head + " is claimed, but was never in a log");
            }
            claims.add(ancestry);
        }
        return WriteSet.union(claims);
    }

    /** A depot has sent a scoped train these rows as stored ranges. Once the train has trimmed a block, it no longer shows that. */
    public void noteSentAsStored(String train, WriteSet rows) {
        sentAsStored.merge(train, rows, WriteSet::plus);
    }

    public WriteSet sentAsStoredTo(String train) {
        return sentAsStored.getOrDefault(train, WriteSet.EMPTY);
    }
}
