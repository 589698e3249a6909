package tideline.sync.parcel;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.log.outbox.Parcel;
import tideline.record.Key;
import tideline.record.Write;
import tideline.record.update.PartName;
import tideline.store.api.StoreDamagedException;
import tideline.store.api.View;
import tideline.sync.commit.Fork;
import tideline.sync.commit.ForkCopies;
import tideline.sync.commit.Forks;
import tideline.sync.commit.TickSpan;
import tideline.sync.custody.ParkedParcels.Parked;
import tideline.sync.host.Environment;
import tideline.sync.model.ReplicaEvent;

/**
 * The log may get a clock's first few parked ticks by another way. Nearly always those are the same writes. If they are a
 * {@linkplain Forks fork's} other set, the rest of the parked writes would overwrite their values, so those are copied first.
 * For one thread at a time.
 */
final class OvertakenParcels {
    /** Of one clock. */
    private static final int MOST_WRITES = 10_000;

    private record Outline(Key key, long stamp) {
        static Outline of(Write write) {
            return new Outline(write.key(), write.stamp());
        }
    }

    private final Environment env;

    /** By clock and tick: the parked writes whose tags the log got by another way. */
    private final Map<Long, Map<Long, Outline>> overtaken = new HashMap<>();

    private final Set<Parked> waiting = new LinkedHashSet<>();

    /** Those whose rivals have been copied, though the store may not show that yet. */
    private final Set<Parked> cleared = new HashSet<>();

    private CausalContext logged;
    private Fork.@Nullable Repair repair;

    OvertakenParcels(Environment env) {
        this.env = env;
        logged = env.causalContext(env.newest());
    }

    /** At the start of a pass. Blocks. */
    void review(List<Parked> parked, CausalContext held, LongFunction<@Nullable Parcel> read) {
        logged = held.copy();
        Set<Long> clocks = new HashSet<>();
        parked.forEach(each ->
                each.lastTags().where(last -> !logged.covers(last)).heads().forEach(last -> clocks.add(last.clock())));
        for (Parked each : waiting) {
            if (logged.covers(each.lastTags())
                    && each.lastTags().heads().stream().map(Tag::clock).anyMatch(clocks::contains)
                    && read.apply(each.position()) instanceof Parcel parcel) {
                noteOvertaken(parcel);
            }
        }
        overtaken.keySet().retainAll(clocks);
        waiting.clear();
        parked.stream().filter(each -> !logged.covers(each.lastTags())).forEach(waiting::add);
        cleared.retainAll(waiting);
    }

    /** For a parcel that is otherwise about to be admitted. Blocks. */
    boolean holdBack(Parked parked, Parcel parcel) {
        noteOvertaken(parcel);
        boolean isHeld = !cleared.contains(parked)
                && parcel.lastTags().heads().stream()
                        .anyMatch(last -> !logged.covers(last)
                                && overtaken.containsKey(last.clock())
                                && mayOverwriteRivals(parked, parcel, last.clock()));
        if (!isHeld) {
            waiting.remove(parked);
        }
        return isHeld;
    }

    /** After a pass, on the loop. The next pass finds the rivals again, if another fork is in the way. */
    void copyRivals(Forks forks) {
        if (repair != null && forks.open() == null) {
            env.report(new ReplicaEvent.ForkFound());
            forks.found(repair);
        }
        repair = null;
    }

    private void noteOvertaken(Parcel parcel) {
        parcel.blocks().stream()
                .filter(block -> block.ranges().lastTags().stream()
                        .anyMatch(last -> logged.covers(
                                last.clock(),
                                block.ranges().firstTick(block.ranges().indexOf(last.clock())))))
                .flatMap(block -> block.writes().stream())
                .filter(write -> logged.covers(write.tag()))
                .forEach(write -> {
                    Map<Long, Outline> byTick =
                            overtaken.computeIfAbsent(write.tag().clock(), _ -> new HashMap<>());
                    if (byTick.size() < MOST_WRITES) {
                        byTick.put(write.tag().tick(), Outline.of(write));
                    }
                });
    }

    private boolean mayOverwriteRivals(Parked parked, Parcel parcel, long clock) {
        var held = new TickSpan(clock, 0, logged.tickOf(clock));
        List<Key> keys = parcel.blocks().stream()
                .flatMap(block -> block.writes().stream())
                .filter(write -> write.tag().clock() == clock && !logged.covers(write.tag()))
                .map(Write::key)
                .distinct()
                .toList();
        Map<Long, Outline> own = overtaken.getOrDefault(clock, Map.of());
        try (View view = env.store().view()) {
            if (!env.causalContext(view.applied()).covers(clock, held.lastTick())) {
                return true;
            }
            if (rivalsIn(keys, held, own, view).isEmpty()) {
                return false;
            }
        } catch (StoreDamagedException _) {
            return false;
        }
        Map<Long, Outline> ownSoFar = Map.copyOf(own);
        repair = new Fork.Repair(chance -> copiesOfRivals(keys, held, ownSoFar, chance), _ -> cleared.add(parked));
        return true;
    }

    /** On the commit lane, since clients may have replaced some meanwhile. */
    private List<List<Write>> copiesOfRivals(List<Key> keys, TickSpan held, Map<Long, Outline> own, long chance) {
        try (View view = env.store().view()) {
            List<Write> rivals = rivalsIn(keys, held, own, view);
            TickSpan set =
                    held.after(rivals.isEmpty() ? 0 : rivals.getFirst().tag().tick() - 1);
            return ForkCopies.underNewClocks(
                    ForkCopies.copiesOfStandIns(rivals, set, 0, view), env.name(), new SplittableRandom(chance));
        }
    }

    /** A counter's parts are left to a comparison of logs, since a record does not say what the two sets share. */
    private static List<Write> rivalsIn(List<Key> keys, TickSpan held, Map<Long, Outline> own, View view) {
        return keys.stream()
                .flatMap(key -> ForkCopies.standingIn(key, view.find(key), held))
                .filter(write ->
                        own.get(write.tag().tick()) instanceof Outline parked && !parked.equals(Outline.of(write)))
                .filter(write -> !write.fields().isEmpty()
                        && write.fields().stream().allMatch(field -> PartName.parse(field.name()) == null))
                .sorted(Comparator.comparing(Write::tag))
                .toList();
    }
}
