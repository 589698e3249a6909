package tideline.sync.commit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.ChecksummedFile;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.record.Key;
import tideline.record.origin.StampChooser;
import tideline.sync.host.Environment;

/**
 * The last advances of a depot's reclaimed map, each with the few records in which it may have left a removal without a
 * {@linkplain tideline.record.origin.RemovalTraces trace}. In any other record, a blind write that has been away for long can
 * still tell which value it replaces. Without this file, that value stays as a conflict. Each object reads it once, when it is first needed.
 */
public final class ReclaimHistory {
    /** Over all the advances. The oldest give way. */
    public static final int MOST_RECORDS = 1 << 20;

    /** Ten times {@code --reclaim-after}. */
    private static final int MOST_ADVANCES = 40;

    private static final String FILE = "reclaim-history";

    /**
     * @param surveyed the writes that were held before any record was looked at
     * @param untraced the {@linkplain #hashOf hashes} of those records, sorted
     */
    public record Advance(ClockMap from, ClockMap to, ClockMap surveyed, int[] untraced) {
        void writeTo(ByteWriter out) {
            List.of(from, to, surveyed).forEach(map -> map.writeTo(out));
            out.varLong(untraced.length);
            Arrays.stream(untraced).forEach(out::fixedInt);
        }

        static Advance readFrom(ByteReader in) {
            var advance = new Advance(
                    ClockMap.readFrom(in),
                    ClockMap.readFrom(in),
                    ClockMap.readFrom(in),
                    new int[in.count(Integer.BYTES)]);
            Arrays.setAll(advance.untraced, _ -> in.fixedInt());
            return advance;
        }
    }

    private final Environment env;
    private @Nullable List<Advance> saved;

    public ReclaimHistory(Environment env) {
        this.env = env;
    }

    public static int hashOf(Key key) {
        return Long.hashCode(StampChooser.hashOf(key));
    }

    /** Before the store's map advances. */
    public void add(Advance next) {
        List<Advance> all = new ArrayList<>(leadingTo(next.from));
        all.add(next);
        while (all.size() > MOST_ADVANCES
                || all.stream().mapToLong(each -> each.untraced.length).sum() > MOST_RECORDS) {
            all.removeFirst();
        }
        env.storage().disk().replace(FILE, ChecksummedFile.toBytes(new ByteWriter().list(all, Advance::writeTo)));
    }

    /**
     * For a record in which every removal beyond some writes has left a trace, gives the writes that were held before the
     * first of those was reclaimed.
     */
    Function<Key, Optional<CausalContext>> beyond(CausalContext writes) {
        List<Advance> since = leadingTo(env.store().reclaimed()).stream()
                .dropWhile(advance -> writes.covers(advance.to))
                .toList();
        if (since.isEmpty()
                || !writes.covers(since.getFirst().from)
                || !env.causalContext(env.store().applied()).covers(since.getLast().surveyed)) {
            return _ -> Optional.empty();
        }
        Optional<CausalContext> surveyed = Optional.of(env.causalContext(since.getFirst().surveyed));
        return key -> {
            int hash = hashOf(key);
            return surveyed.filter(_ -> since.stream().allMatch(each -> Arrays.binarySearch(each.untraced, hash) < 0));
        };
    }

    /** None if the map has also advanced in another way, as it does by a whole snapshot. */
    private List<Advance> leadingTo(ClockMap reclaimed) {
        if (saved == null) {
            saved = ChecksummedFile.parse(env.storage().disk().readIfAble(FILE), in -> in.list(Advance::readFrom))
                    .orElse(List.of());
        }
        CausalContext reached = env.causalContext(reclaimed);
        List<Advance> made =
                saved.stream().takeWhile(advance -> reached.covers(advance.to)).toList();
        return !made.isEmpty() && env.causalContext(made.getLast().to).covers(reclaimed) ? made : List.of();
    }
}
