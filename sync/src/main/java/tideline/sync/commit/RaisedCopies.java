package tideline.sync.commit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.Rank;
import tideline.clock.Tag;
import tideline.clock.WallTime;
import tideline.record.Field;
import tideline.record.Origin;
import tideline.record.Write;
import tideline.record.entry.StoredRecord;
import tideline.record.origin.BlindRank;
import tideline.record.origin.FormerWrites;
import tideline.sync.host.Environment;
import tideline.sync.host.FeatureLevel;
import tideline.sync.host.SetAsideStamps;

/**
 * Gives tags to the copies of blind writes that their records {@linkplain BlindRank outrank}. A write is never changed under
 * its own tag, since two replicas might change it differently. Each copy names its {@link Origin} instead, so that those
 * of two replicas are one value. On the commit lane, unless a method says otherwise.
 */
public final class RaisedCopies {
    private static final String ANY_WRITER = "*";

    private final Environment env;

    /** By blind writer, since a clock's next value in a field replaces its last. Values that go by an origin share one. */
    private final Map<String, SideClock> clocks = new HashMap<>();

    private final Map<String, Set<Long>> usedClocks = new HashMap<>();
    private volatile Supplier<SetAsideStamps> setAside = () -> SetAsideStamps.NONE;

    RaisedCopies(Environment env) {
        this.env = env;
    }

    /** For the records that an operator gives up. From any thread. */
    public void consult(Supplier<SetAsideStamps> stores) {
        setAside = stores;
    }

    Raising begin(CausalContext logged, WallTime now, long chance) {
        return new Raising(logged, now, new SplittableRandom(chance));
    }

    /** The copies of one admission. */
    public final class Raising implements AutoCloseable {
        private final CausalContext logged;
        private final WallTime now;
        private final SplittableRandom chance;
        private final List<Write> copies = new ArrayList<>();
        private final Map<Long, Long> countsByClock = new HashMap<>();
        private @Nullable SetAsideStamps opened;

        private Raising(CausalContext logged, WallTime now, SplittableRandom chance) {
            this.logged = logged;
            this.now = now;
            this.chance = chance;
        }

        /** A writer's next blind write follows the copies under these, though its needs may not name them. */
        Set<Long> clocksFor(String writer) {
            return usedClocks.getOrDefault(writer, Set.of());
        }

        /** Null if the write needs no copy. */
        public @Nullable Write raise(Write write, StoredRecord record, FormerWrites former, boolean lacksNeeds) {
            var blind = new BlindRank(write, former, now);
            boolean mayBeSetAside = lacksNeeds && former.writer().equals(env.name());
            if (!(blind.neededIn(record, mayBeSetAside ? setAsideRankOf(write) : Rank.LOWEST) instanceof Rank rank)) {
                return null;
            }
            boolean isNamed = FeatureLevel.reached(env) >= FeatureLevel.ORIGINS;
            boolean goesByOrigin =
                    isNamed && write.fields().stream().map(Field::name).allMatch(Origin::appliesTo);
            Write copy = blind.copy(nextTag(goesByOrigin ? ANY_WRITER : former.writer()), rank);
            copies.add(isNamed ? copy.withOrigin(new Origin(write.tag())) : copy);
            former.noteCopyClocks(clocksFor(former.writer()));
            return copies.getLast();
        }

        public WallTime now() {
            return now;
        }

        List<Write> copies() {
            return copies;
        }

        @Override
        public void close() {
            if (opened != null) {
                opened.close();
            }
        }

        private Rank setAsideRankOf(Write write) {
            if (write.origin() == null && !now.isBehind(env.outbox().highestStamp())) {
                return Rank.LOWEST;
            }
            opened = opened == null ? setAside.get() : opened;
            return opened.highestIn(write.key());
        }

        private Tag nextTag(String writer) {
            long clock = clocks.computeIfAbsent(writer, _ -> new SideClock(env)).id(chance.nextLong());
            usedClocks.computeIfAbsent(writer, _ -> new HashSet<>()).add(clock);
            return new Tag(clock, logged.tickOf(clock) + countsByClock.merge(clock, 1L, Long::sum));
        }
    }
}
