package tideline.sync.refill;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.clock.TickSet;
import tideline.log.outbox.Parcel;
import tideline.record.Key;
import tideline.record.origin.BlindRemovals;
import tideline.record.origin.CopiedRun;
import tideline.record.origin.FormerWrites;
import tideline.record.origin.TwinRemovals;
import tideline.store.api.View;
import tideline.sync.commit.Removals;
import tideline.sync.host.Environment;

/** Removals that {@code accept-loss} leaves a replica owing, in case the operator was wrong. Each is one commit's work. */
sealed interface Debt {
    int MOST_RECORDS = 1_000;

    /** The writes that were given up, and whose return makes it fall due. */
    ClockMap awaited();

    /** Whether nothing more can be owed after a payment that saw these writes. */
    boolean endsWith(CausalContext applied);

    /** What is owed now. Blocks on the store. */
    Removals due(Environment env, CopyFinder copies);

    void writeTo(ByteWriter out);

    static Debt readFrom(ByteReader in) {
        if (!in.bool()) {
            return new OfCopies(
                    TickSet.readFrom(in, Integer.MAX_VALUE), in.list(_ -> new Key(in.string(), in.string())));
        }
        ClockMap awaited = ClockMap.readFrom(in);
        return new OfBlindWrites(awaited, in.list(_ -> Parcel.readFrom(in, awaited)));
    }

    /** Blind writes that were admitted without some of their needs, and so did not replace those values. */
    record OfBlindWrites(ClockMap awaited, List<Parcel> parcels) implements Debt {
        static List<Debt> allOf(List<Parcel> blind) {
            List<Debt> debts = new ArrayList<>();
            for (int from = 0, to = 0; from < blind.size(); from = to) {
                ClockMap needs = ClockMap.EMPTY;
                for (long writes = 0; to < blind.size() && writes < MOST_RECORDS; to++) {
                    writes += blind.get(to).writeCount();
                    needs = needs.union(blind.get(to).needs());
                }
                debts.add(new OfBlindWrites(needs, List.copyOf(blind.subList(from, to))));
            }
            return debts;
        }

        @Override
        public boolean endsWith(CausalContext applied) {
            return applied.covers(awaited);
        }

        @Override
        public Removals due(Environment env, CopyFinder copies) {
            CausalContext applied = env.causalContext(env.store().applied());
            return (removals, _) -> parcels.forEach(parcel -> add(parcel, applied, env, removals));
        }

        @Override
        public void writeTo(ByteWriter out) {
            awaited.writeTo(out.bool(true));
            out.list(parcels, (parcel, to) -> parcel.writeTo(to, awaited));
        }

        private static void add(Parcel parcel, CausalContext applied, Environment env, BlindRemovals removals) {
            if (!(env.lineage().writerOf(parcel.lastTags().clock(0)) instanceof String writer)) {
                return;
            }
            var former = new FormerWrites(env.lineage(), writer, parcel.needs());
            boolean choosesShown = applied.covers(parcel.needs())
                    && env.causalContext(parcel.needs()).covers(env.store().reclaimed());
            parcel.blocks().stream()
                    .flatMap(block -> block.writes().stream())
                    .forEach(write -> removals.addLate(write, former, choosesShown));
        }
    }

    /** Reissued writes. An original may return, another replica may copy it too, and a late delete may name either. */
    record OfCopies(TickSet originals, List<Key> keys) implements Debt {
        @Override
        public ClockMap awaited() {
            return originals.lastTags();
        }

        @Override
        public boolean endsWith(CausalContext applied) {
            return false;
        }

        @Override
        public Removals due(Environment env, CopyFinder copies) {
            try (View view = env.store().view()) {
                CausalContext applied = env.causalContext(view.applied());
                List<CopiedRun> runs = copies.runsOf(originals, applied);
                var found = keys.stream()
                        .map(key -> Map.entry(key, TwinRemovals.in(view.find(key), originals, runs, applied)))
                        .toList();
                return (removals, _) -> found.forEach(each -> removals.remove(each.getKey(), each.getValue()));
            }
        }

        @Override
        public void writeTo(ByteWriter out) {
            originals.writeTo(out.bool(false));
            out.list(keys, (key, to) -> to.string(key.collection()).string(key.id()));
        }
    }
}
