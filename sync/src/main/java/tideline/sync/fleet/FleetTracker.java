package tideline.sync.fleet;

import static tideline.sync.wire.Sighting.Presence.GONE;
import static tideline.sync.wire.Sighting.Presence.LINKED;
import static tideline.sync.wire.Sighting.Presence.RETIRED;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import tideline.base.ReleaseVersion;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.metadata.Claim;
import tideline.sync.model.FleetView;
import tideline.sync.model.FleetView.Retirement;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.wire.Message.Awaiting.Run;
import tideline.sync.wire.Message.EarlierRun;
import tideline.sync.wire.Message.FleetNews;
import tideline.sync.wire.Message.Heartbeat;
import tideline.sync.wire.Message.Report;
import tideline.sync.wire.ReportChanges;
import tideline.sync.wire.Sighting;

/** On a depot: keeps its own report true to its links, exchanges reports with other depots, and saves them all. */
public final class FleetTracker {
    /** Counts change all the time. Anything else is reported at the next tick. */
    private static final long RECOUNT_MILLIS = 4_000;

    /** How long a peer gets to send a report, before another that has offered it is asked. */
    private static final long ANSWER_MILLIS = 2_000;

    /**
     * @param round see {@link Sighting#isUploading}
     * @param links from here to its depot, or 1 while the way there is being reset
     * @param isGone whether its link ended some time ago, but its depot has only just come back into reach
     */
    public record Upload(String train, long round, int links, Reach depot, boolean isGone) {}

    private final Environment env;
    private final ReportTable table;
    private final DepotReport own;
    private final Set<Session> strangers = new HashSet<>();
    private final ReportFile file;
    private final Roster roster;
    private final DepotsInView depots;
    private final CallersRetirements callersRetirements;
    private final Map<Session, ReportExchange> exchanges = new LinkedHashMap<>();
    private final Map<Long, Long> askedMillis = new HashMap<>();

    /** @param instance as in this run's greetings */
    public FleetTracker(Environment env, long instance) {
        this.env = env;
        own = new DepotReport(env.name(), instance);
        own.confirm(env.nowMillis());
        table = new ReportTable(own);
        callersRetirements = new CallersRetirements(env);
        file = new ReportFile(env, table, callersRetirements);
        roster = new Roster(env, table);
        depots = new DepotsInView(table, roster);
        file.load();
        review();
        callersRetirements.takeRevoked().forEach(this::unretire);
    }

    public void onUp(Session session) {
        if (roster.bestOf(session.link().name()).isEmpty()) {
            strangers.add(session);
        }
        String name = session.link().name();
        if (session.isDepot() ? roster.isNoLongerDepot(name) : roster.isRetired(name)) {
            // At once, or a crash would retire it again, and cancel whatever it is about to be owed.
            own.put(LinkObserver.sight(session, GONE, 0));
            file.saveOrDelete();
        }
        if (session.isDepot()) {
            exchanges.put(
                    session,
                    new ReportExchange(
                            env,
                            table,
                            session.link(),
                            session.link().instance(),
                            session::sharesRevocations,
                            this::claim));
        }
    }

    /** @param isListed whether the settings name that peer, which is the only proof that it is a depot */
    public void on(Session session, FleetNews news, boolean isListed) {
        ReportExchange exchange = exchanges.get(session);
        MalformedException.unless(exchange != null, "only depots report on the fleet");
        if (news instanceof Report(var changes)) {
            askedMillis.remove(changes.edition().instance());
            if (!isListed) {
                callersRetirements.note(session.holder().certificate(), retiredIn(changes));
            }
        }
        if (news instanceof EarlierRun(long agoMillis)) {
            depots.noteEarlierRun(env.nowMillis() - agoMillis);
        }
        table.noteRevocations(env.host().revocations().digest(), env.nowMillis());
        Objects.requireNonNull(exchange).on(news);
    }

    /** @param isLast false if there is another link to the same name */
    public void onClosed(Session session, long undeliveredWrites, boolean isLast) {
        exchanges.remove(session);
        strangers.remove(session);
        if (isLast && isNews(session)) {
            own.put(LinkObserver.sight(session, GONE, undeliveredWrites));
        }
    }

    public void tick(List<Session> sessions, ReplicaState state, long unsentWrites) {
        observeSelf(sessions, state, unsentWrites);
        // Of two links to one name the later counts, since it is to the instance that is still running.
        Map<String, Session> byName = new LinkedHashMap<>();
        sessions.forEach(session -> byName.put(session.link().name(), session));
        byName.values().forEach(this::observe);
        callersRetirements.takeRevoked().forEach(this::unretire);
        review();
        askedMillis.values().removeIf(millis -> env.nowMillis() - millis >= ANSWER_MILLIS);
        exchanges.forEach((session, exchange) -> exchange.tick(LinkObserver.isHeard(session)));
        file.saveIfDue();
    }

    /** Once the links have closed, so that the file says when they did. */
    public void stop(Runnable then) {
        own.confirm(env.nowMillis());
        file.save(then);
    }

    public FleetView view() {
        return roster.view();
    }

    public boolean isRetired(String name) {
        return roster.isRetired(name);
    }

    public boolean isNoLongerDepot(String name) {
        return roster.isNoLongerDepot(name);
    }

    /**
     * For a name that is retired. A depot's run that no report has seen may have begun since, on the far side of a partition.
     * It is covered only by a retirement that is made after the given time, and so while somebody is known to wait for it.
     */
    public boolean retirementCovers(Run run, long sinceMillis) {
        return run.instance() == Run.ANY
                || table.knowsOf(run.instance())
                || table.all().stream()
                        .flatMap(report -> Stream.ofNullable(report.sightingOf(run.name())))
                        .anyMatch(seen -> seen.build().role() == Role.TRAIN
                                || seen.build().instance() == run.instance()
                                || (seen.presence() == RETIRED && seen.heardMillis() >= sinceMillis));
    }

    public DepotsInView depots() {
        return depots;
    }

    /** Whether that run is linked here and sends reports, but has told of no sound fellow. */
    public boolean lacksSoundFellow(long instance) {
        return exchanges.keySet().stream().anyMatch(session -> session.link().instance() == instance)
                && !depots.hasSoundFellow(instance);
    }

    /** To the other depots in reach. One whose link has just ended still counts, since its train may be dialling again. */
    public List<Upload> uploadsElsewhere() {
        long sinceMillis = env.nowMillis() - Heartbeat.REPORTED_SILENCE_MILLIS;
        return table.all().stream()
                .filter(report -> report != own)
                .filter(report -> table.isLive(report) || report.reach().mayBeOnlyReset(env.nowMillis()))
                .flatMap(report -> report.uploading()
                        .map(train -> new Upload(
                                train.name(),
                                train.build().instance(),
                                Math.max(1, table.linksTo(report)),
                                report.reach(),
                                !train.isLinked() && train.heardMillis() <= sinceMillis)))
                .filter(upload -> !upload.isGone() || !upload.depot().isSteady(env.nowMillis()))
                .toList();
    }

    /** When the last of the depots that are in reach came to be. */
    public long lastReachedMillis() {
        return table.all().stream()
                .filter(table::isLive)
                .mapToLong(report -> Math.min(report.reach().reachedMillis(), env.nowMillis()))
                .max()
                .orElseThrow();
    }

    /** Likewise, but for those whose link was only reset. */
    public long lastReturnedMillis() {
        return table.all().stream()
                .mapToLong(report -> report.reach().returnedMillis())
                .max()
                .orElseThrow();
    }

    public boolean isKnownElsewhere(String name) {
        return table.all().stream().anyMatch(report -> report != own && report.sightingOf(name) != null);
    }

    /** Whether no report had ever seen that name when this link came up. */
    public boolean isStranger(Session session) {
        return strangers.contains(session);
    }

    /**
     * At the start. These may have linked after the view was last saved, and so after a retirement that another depot has
     * yet to tell of. One that the saved view has is later, since a link would have ended it there at once.
     */
    public void noteOwedBy(List<Claim.Holder> holders) {
        for (Claim.Holder depot : holders) {
            long instance = depot.instance() == Run.ANY ? Run.FORGOTTEN : depot.instance();
            var unseen = new Sighting(
                    depot.name(),
                    GONE,
                    env.nowMillis(),
                    new Sighting.Build(Role.DEPOT, instance, Sighting.Build.NEVER_LINKED, null),
                    LinkObserver.progress(ReplicaState.OFFLINE, 0, 0, null));
            if (!roster.isRetired(depot.name())) {
                own.put(roster.bestOf(depot.name()).orElse(unseen).as(GONE, env.nowMillis()));
            }
        }
    }

    /** Whether a peer has offered a report of which nothing has come yet. */
    public boolean awaitsReports() {
        return askedMillis.keySet().stream().anyMatch(instance -> !table.knowsOf(instance))
                || exchanges.values().stream().anyMatch(ReportExchange::offersUnseenReport);
    }

    /** Whether a depot of this name is in reach, and is not this run of it. */
    public boolean isReplaced(String name, long instance) {
        List<DepotReport> runs = table.all().stream()
                .filter(report -> table.isLive(report) && report.depot().equals(name))
                .toList();
        return !runs.isEmpty() && runs.stream().noneMatch(report -> report.instance() == instance);
    }

    /**
     * Takes a replica off every depot's list, until it links again.
     *
     * @param isAwaited whether somebody here is waiting for it, which a depot on a new disk may do without having met it
     */
    public Retirement retire(String name, boolean isAwaited) {
        Retirement outcome = putRetirement(name, isAwaited);
        if (outcome == Retirement.RETIRED) {
            // At once, or a crash would make the operator say it again.
            file.save(() -> {});
        }
        return outcome;
    }

    private Retirement putRetirement(String name, boolean isAwaited) {
        if (!(roster.latestOf(name) instanceof Roster.Entry entry)) {
            if (roster.bestOf(name).orElse(null) instanceof Sighting before
                    && before.build().role() == Role.DEPOT) {
                // Somebody at another depot may be waiting for a run that began since.
                own.put(before.as(RETIRED, env.nowMillis()));
                return Retirement.RETIRED;
            }
            if (!isAwaited || !Clock.isWriterName(name)) {
                return Retirement.NOT_LISTED;
            }
            var build = new Sighting.Build(Role.DEPOT, 0, Sighting.Build.NEVER_LINKED, null);
            own.put(new Sighting(
                    name, RETIRED, env.nowMillis(), build, LinkObserver.progress(ReplicaState.OFFLINE, 0, 0, null)));
            return Retirement.RETIRED;
        }
        if (entry.isLinked()) {
            return Retirement.STILL_LINKED;
        }
        own.put(entry.sighting().as(RETIRED, env.nowMillis()));
        return Retirement.RETIRED;
    }

    /** Being the latest news of that replica, this counts on every depot that the retirement has reached. */
    private void unretire(String name) {
        Sighting latest = own.sightingOf(name);
        // Whether or not it counts just now, since another of the thief's reports may be hiding it.
        table.all().stream()
                .flatMap(report -> Stream.ofNullable(report.sightingOf(name)))
                .filter(each -> each.presence() == RETIRED)
                .filter(each -> latest == null || (!latest.isLinked() && latest.heardMillis() <= each.heardMillis()))
                .findFirst()
                .ifPresent(retirement -> own.put(retirement.as(GONE, env.nowMillis())));
    }

    private static List<String> retiredIn(ReportChanges changes) {
        return changes.sightings().stream()
                .filter(sighting -> sighting.presence() == RETIRED)
                .map(Sighting::name)
                .toList();
    }

    private void observeSelf(List<Session> sessions, ReplicaState state, long unsentWrites) {
        long missing = sessions.stream()
                .mapToLong(session -> session.inbound().missingWrites())
                .max()
                .orElse(0);
        var build =
                new Sighting.Build(Role.DEPOT, own.instance(), env.settings().linkVersion(), ReleaseVersion.CURRENT);
        var progress = LinkObserver.progress(state, missing, unsentWrites, null);
        note(new Sighting(env.name(), LINKED, env.nowMillis(), build, progress), true);
    }

    private void observe(Session session) {
        long missing = session.outbound().missingWrites();
        if (!LinkObserver.isHeard(session)) {
            if (isNews(session)) {
                own.put(LinkObserver.sight(session, GONE, missing));
            }
        } else if (session.heard().heartbeat() != null) {
            // A depot reports its own progress. All its peers need not repeat that to each other.
            note(LinkObserver.sight(session, LINKED, missing), !session.isDepot());
        }
    }

    private void note(Sighting now, boolean progressMatters) {
        Sighting before = own.sightingOf(now.name());
        if (before == null
                || !before.isLinked()
                || !before.build().equals(now.build())
                || (progressMatters && hasMoved(before, now))) {
            own.put(now);
        }
    }

    private static boolean hasMoved(Sighting before, Sighting now) {
        return before.progress().state() != now.progress().state()
                || (!before.progress().equals(now.progress())
                        && now.heardMillis() - before.heardMillis() >= RECOUNT_MILLIS);
    }

    /** Whether the end of this link has yet to be reported. */
    private boolean isNews(Session session) {
        Sighting before = own.sightingOf(session.link().name());
        return before == null
                || before.isLinked()
                || before.heardMillis() < session.link().heardMillis();
    }

    private void review() {
        Map<Long, Long> heardMillis = new HashMap<>();
        exchanges.keySet().stream()
                .filter(LinkObserver::isHeard)
                .forEach(session -> heardMillis.put(session.link().instance(), session.heardMillis()));
        depots.noteEarlierRuns();
        table.review(heardMillis.keySet());
        table.noteRevocations(env.host().revocations().digest(), env.nowMillis());
        for (DepotReport report : table.all()) {
            report.reach().note(table.isLive(report), env.nowMillis());
            if (table.isLive(report)) {
                report.confirm(heardMillis.getOrDefault(report.instance(), env.nowMillis()));
            }
        }
    }

    private boolean claim(long instance) {
        return askedMillis.size() < ReportChanges.MOST_REPORTS
                && askedMillis.putIfAbsent(instance, env.nowMillis()) == null;
    }
}
