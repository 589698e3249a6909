package tideline.sync.commit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.FieldReader;
import tideline.base.bytes.FieldWriter;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.sync.host.Environment;

/**
 * What speaks against a peer's tags naming this replica's writes, where the peer can no longer show its own. There are two
 * kinds of evidence: a fingerprint that differs, and a claim to ticks that have never left this disk. A lost
 * acknowledgement gives neither. On the loop.
 *
 * <p>What has left is saved only while there is no link, so sending costs no disk write. After a crash with a link up,
 * all that was written may have left.
 *
 * <p>A disk that was copied or rolled back hears the same claim as a reverted machine, because its original went on
 * writing. So a claim speaks only against the writes that no depot has taken over.
 */
public final class ForkEvidence {
    private static final String KEY = "sent";
    private static final int SENT = 1;

    /**
     * The evidence about one clock.
     *
     * @param differsFromTick the first tick that is known to name another write at a peer
     * @param sameThroughTick the last that is known to name the same
     * @param deliveredTick the last that a claim does not speak against
     * @param doubtedThroughTick the last that the peer may hold only the tag of, though nothing proves that
     * @param isRepaired whether some replica has already written both sets again, as far as it held them
     */
    public record Case(
            long differsFromTick,
            long sameThroughTick,
            long deliveredTick,
            long doubtedThroughTick,
            boolean isRepaired) {
        static final Case NONE = new Case(Long.MAX_VALUE, 0, 0, 0, false);

        public boolean isProven() {
            return differsFromTick < Long.MAX_VALUE;
        }

        /** Whether a write of which the peer has no trace must be written again. */
        public boolean doubts(long tick) {
            return isProven() || (tick > doubtedAfterTick() && tick <= doubtedThroughTick);
        }

        public long doubtedAfterTick() {
            return Math.max(sameThroughTick, deliveredTick);
        }

        Case and(Case other) {
            return new Case(
                    Math.min(differsFromTick, other.differsFromTick),
                    Math.max(sameThroughTick, other.sameThroughTick),
                    Math.max(deliveredTick, other.deliveredTick),
                    Math.max(doubtedThroughTick, other.doubtedThroughTick),
                    isRepaired || other.isRepaired);
        }
    }

    private final Environment env;
    private final Map<Long, Case> cases = new HashMap<>();

    private final MadeWrites made;

    private ClockMap sent;
    private ClockMap delivered = ClockMap.EMPTY;
    private boolean isLinked;

    /** @param isRestored whether this is the first start of such a disk */
    ForkEvidence(Environment env, boolean isRestored) {
        this.env = env;
        ClockMap own = ownWrites();
        var saved = new FieldReader(
                new ByteReader(Objects.requireNonNullElse(env.outbox().root().get(KEY), new byte[0])));
        sent = saved.optional(SENT, ClockMap::readFrom).filter(_ -> !isRestored).orElse(own);
        made = new MadeWrites(env);
        made.closeAll(isRestored);
        save();
    }

    public Case about(long clock) {
        Case known = cases.getOrDefault(clock, Case.NONE);
        // No copy of a disk has its original's process, and a peer's word that the writes differ is more than a claim.
        return env.runningClock().isOfThisRun(clock) || known.doubtedThroughTick() == Long.MAX_VALUE
                ? known
                : known.and(
                        new Case(Long.MAX_VALUE, 0, env.causalContext(delivered).tickOf(clock), 0, false));
    }

    /** Own writes that a depot has ever confirmed to this disk. It never falls, whatever is lost here or there. */
    public ClockMap delivered() {
        return delivered;
    }

    public void noteDelivered(ClockMap own) {
        if (!own.notPlainlyIn(delivered).isEmpty()) {
            delivered = delivered.join(own, env.lineage());
        }
    }

    /** A peer's fingerprint has been held against the write that this replica has under its tag. */
    public void noteCompared(Tag tag, boolean isSame, boolean isRepaired) {
        long differsFromTick = isSame || isRepaired ? Long.MAX_VALUE : tag.tick();
        cases.merge(
                tag.clock(),
                new Case(differsFromTick, isSame ? tag.tick() : 0, 0, isSame ? 0 : Long.MAX_VALUE, isRepaired),
                Case::and);
    }

    /** For another thread. */
    Map<Long, Case> copy() {
        return cases.keySet().stream().collect(Collectors.toMap(clock -> clock, this::about));
    }

    /** Own writes that may have left this disk. */
    ClockMap sent() {
        return sent;
    }

    public void noteSent(ClockMap own) {
        if (!own.notPlainlyIn(sent).isEmpty()) {
            sent = sent.join(own, env.lineage());
            if (!isLinked) {
                save();
            }
        }
    }

    public void noteClaims(CausalContext held) {
        CausalContext left = env.causalContext(sent);
        for (Tag last : ownWrites()
                .union(ClockMap.of(List.of(new Tag(env.runningClock().id(), 1))))
                .heads()) {
            if (held.tickOf(last.clock()) > left.tickOf(last.clock())) {
                doubt(last.clock(), Math.min(made.madeTick(last.clock()), held.tickOf(last.clock())));
            }
        }
    }

    void doubt(long clock, long throughTick) {
        cases.merge(clock, new Case(Long.MAX_VALUE, 0, 0, throughTick, false), Case::and);
    }

    void noteLinked(boolean isLinkedNow) {
        if (isLinked != isLinkedNow) {
            isLinked = isLinkedNow;
            save();
        }
    }

    /** The clock's writes have been copied. */
    void close(long clock) {
        cases.remove(clock);
    }

    private ClockMap ownWrites() {
        return env.newest().union(env.outbox().lastTags()).writtenBy(env.name(), env.lineage());
    }

    private void save() {
        var out = new ByteWriter();
        var fields = new FieldWriter(out);
        if (!isLinked) {
            fields.value(SENT, sent::writeTo);
        }
        env.outbox().root().stage(KEY, out.toBytes());
    }
}
