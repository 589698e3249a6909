package tideline.sync.refill;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tideline.sync.host.Environment;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.MessageRoutes;
import tideline.sync.link.Session;
import tideline.sync.state.StateMemory;
import tideline.sync.wire.GatherMessage.Gather;
import tideline.sync.wire.GatherMessage.Gathered;
import tideline.sync.wire.GatherMessage.Heard;
import tideline.sync.wire.StateMessage;
import tideline.sync.wire.StateMessage.Standing;

/**
 * Draws the writes of every replica in reach towards one that is about to accept a loss. The request spreads over all links.
 * Each replica has a {@link Gathering} for the peer that asked it first, and answers the others at once, so the waits form a
 * tree. On the loop.
 *
 * <p>Commands that run at once take turns, or each would copy the same parked writes. A replica whose own request has the lower id
 * answers only once it has logged its copies.
 */
public final class Gatherings {
    private static final int MOST_REMEMBERED = 10_000;
    private static final int MOST_FOR_A_DEPOT = 64;
    private static final int MOST_FOR_A_TRAIN = 16;

    /** Clients' writes alone can make each round seem worth repeating. */
    private static final int MOST_ROUNDS = 3;

    private static final long ID_SPREAD = 1L << 40;

    private final Environment env;
    private final SetAsideLogs setAside;
    private final StateMemory memory;
    private final BooleanSupplier isInstalling;

    /** The linked peers that have sent their standing. */
    private final Set<Session> able = new LinkedHashSet<>();

    /** Whether each left writes in a {@code salvage/}. */
    private final SequencedMap<Long, Boolean> finished = new LinkedHashMap<>();

    private final Map<Long, Gathering> open = new LinkedHashMap<>();

    /** Who awaits each of those, apart from this replica's own. */
    private final Map<Long, Session> askers = new LinkedHashMap<>();

    private int rounds;
    private long ownId;
    private long highestId;

    /** Until then, at the least, this replica's own command may keep later ones waiting. */
    private long turnEndMillis = Long.MIN_VALUE;

    public Gatherings(Environment env, SetAsideLogs setAside, StateMemory memory, BooleanSupplier isInstalling) {
        this.memory = memory;
        this.setAside = setAside;
        this.isInstalling = isInstalling;
        this.env = env;
    }

    /** It must come before the feature that takes the peer's standing. */
    public LinkFeature exchangeOn(Session peer) {
        return new GatherExchange(this, peer);
    }

    /** A repeated command joins the one that is open, or an operator who kept repeating it would never see it end. */
    void begin() {
        if (isOwnOpen()) {
            return;
        }
        rounds = 0;
        beginRound();
    }

    private void beginRound() {
        rounds++;
        long chance = Math.floorMod(env.host().random().nextLong() ^ env.loop().wallMillis(), ID_SPREAD);
        // After every command that it has heard of. Of those that begin together, the depots' go first.
        ownId = highestId + 1 + chance + (env.isDepot() ? 0 : ID_SPREAD);
        open(new Gather(ownId, env.isDepot()));
    }

    boolean isOwnOpen() {
        return open.containsKey(ownId);
    }

    /**
     * @param isTakingTurn whether this replica's own command has yet to log all that it will
     * @param onOwnRound is given the members that a round of that command has heard, as it ends
     */
    void advance(Supplier<List<Session>> linked, boolean isTakingTurn, Consumer<List<Heard>> onOwnRound) {
        Gathering own = open.get(ownId);
        if (own != null) {
            turnEndMillis = env.nowMillis() + Gathering.PATIENCE_MILLIS;
        }
        open.entrySet().removeIf(each -> {
            Session asker = askers.get(each.getKey());
            boolean isOver = each.getValue().advance(linked.get(), asker, able::contains, isInstalling.getAsBoolean())
                    && !(isTakingTurn
                            && ownId < each.getKey()
                            && (each.getValue().isRecent() || env.nowMillis() < turnEndMillis));
            if (isOver) {
                noteFinished(each.getKey(), each.getValue().leavesSalvage());
            }
            if (isOver && asker != null) {
                askers.remove(each.getKey());
                asker.link()
                        .send(answer(
                                each.getKey(),
                                each.getValue().leavesSalvage(),
                                each.getValue().heard()));
            }
            return isOver;
        });
        if (own != null && !isOwnOpen()) {
            onOwnRound.accept(own.heard());
            if (own.isWorthRepeating() && rounds < MOST_ROUNDS) {
                beginRound();
            }
        }
    }

    void join(Session peer) {
        able.add(peer);
    }

    /** A depot asks again on its next link, and one that kept losing its links would otherwise never get an answer. */
    void leave(Session peer) {
        able.remove(peer);
        for (long id : peer.isDepot() ? List.<Long>of() : askedBy(peer::equals)) {
            askers.remove(id);
            open.remove(id);
        }
    }

    void on(Session peer, Gather request) {
        if (askers.get(request.id()) instanceof Session asker && Gathering.isSameProcess(peer, asker)) {
            // It has lost a link and begun again, so the one answer that it still needs is the one to come.
            askers.put(request.id(), peer);
            if (!asker.equals(peer)) {
                asker.link().send(Gathered.nothing(request.id()));
            }
        } else if (open.containsKey(request.id())
                || askedBy(each -> each.name().equals(peer.name())).size()
                        >= (peer.isDepot() ? MOST_FOR_A_DEPOT : MOST_FOR_A_TRAIN)) {
            // A train's writes leave it by its depot, whoever asked first.
            boolean isToOwnDepot = peer.kind().isServedByDepot();
            peer.link().send(isToOwnDepot ? answer(request.id(), false, List.of()) : Gathered.nothing(request.id()));
        } else if (finished.get(request.id()) instanceof Boolean leftSalvage) {
            peer.link().send(answer(request.id(), leftSalvage, List.of()));
        } else {
            askers.put(request.id(), peer);
            open(new Gather(request.id(), request.isFromDepot() && peer.kind().isBetweenDepots()));
        }
    }

    void on(Session peer, Gathered answer) {
        if (open.get(answer.id()) instanceof Gathering gathering) {
            gathering.onAnswer(peer, answer, vouchedFor(peer, answer));
            env.changed();
        }
    }

    private Gathered answer(long id, boolean leavesSalvage, List<Heard> beyond) {
        List<Heard> heard = Stream.concat(Stream.of(new Heard(env.name(), memory.needsRestoring())), beyond.stream())
                .distinct()
                .limit(StateMessage.MOST_NAMES)
                .toList();
        return new Gathered(id, env.newest(), leavesSalvage, heard);
    }

    private List<Heard> vouchedFor(Session peer, Gathered answer) {
        if (answer.heard().isEmpty()) {
            // Release 0.4.0 speaks only for itself. Its empty answer may just mean that another peer asked it first.
            var announcement = peer.heard().announcement();
            boolean isRestoring = announcement.restoring() || peer.heard().saysRestoring();
            return !answer.writes().isEmpty()
                            || (isRestoring && announcement.newest().isEmpty())
                    ? List.of(new Heard(peer.name(), isRestoring))
                    : List.of();
        }
        // A train may have been stolen, so a depot does not take its word for a member that can answer by itself.
        return !env.isDepot() || peer.isDepot()
                ? answer.heard()
                : answer.heard().stream()
                        .filter(member -> member.name().equals(peer.name()) || listsNoDepot(member.name()))
                        .toList();
    }

    private boolean listsNoDepot(String name) {
        return memory.roster().knows(name)
                && memory.roster().disksOf(name).stream().noneMatch(disk -> disk.isDepot() || disk.mayMeetAny());
    }

    private List<Long> askedBy(Predicate<Session> isAsker) {
        return askers.keySet().stream()
                .filter(id -> isAsker.test(askers.get(id)))
                .toList();
    }

    private void open(Gather request) {
        highestId = Math.max(highestId, request.id());
        open.put(request.id(), new Gathering(env, setAside, request, askers.get(request.id())));
        env.changed();
    }

    private void noteFinished(long id, boolean leftSalvage) {
        finished.put(id, leftSalvage);
        if (finished.size() > MOST_REMEMBERED) {
            finished.pollFirstEntry();
        }
    }

    /** Tells the {@link Gatherings} what one peer says. */
    private record GatherExchange(Gatherings gatherings, Session peer) implements LinkFeature {
        @Override
        public void register(MessageRoutes routes) {
            routes.add(Standing.class, _ -> gatherings.join(peer));
            routes.add(Gather.class, request -> gatherings.on(peer, request));
            routes.add(Gathered.class, answer -> gatherings.on(peer, answer));
        }

        @Override
        public void close() {
            gatherings.leave(peer);
        }
    }
}
