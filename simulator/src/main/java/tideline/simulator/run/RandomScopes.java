package tideline.simulator.run;

import java.util.List;
import java.util.random.RandomGenerator;
import tideline.record.range.Scope;
import tideline.simulator.model.Ledger;

/** The scopes of the trains in random fleets. */
final class RandomScopes {
    private static final List<String> RANGES =
            List.of("defects/D0", "defects/D1", "defects/D1..D2", "defects/D0..D4", "defects", "notes");

    private RandomScopes() {}

    /** From none of the clients' records to all of them, and with or without those of a reverted machine. */
    static Scope any(RandomGenerator random) {
        String range = RANGES.get(random.nextInt(RANGES.size()));
        return Scope.parse(random.nextBoolean() ? List.of(range, Ledger.FORKED_COLLECTION) : List.of(range));
    }
}
